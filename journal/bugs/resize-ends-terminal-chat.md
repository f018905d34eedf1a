# A window resize ended or hung `layerpool chat`

Id: s4-clients 2 and 3. Status: fixed.

**Found by** a model-run test of the clients.

**How it showed.** Once Ctrl-C had stopped an answer, any later resize at the prompt ended the chat and lost the conversation. About 280 resize events
during answers hung the process until SIGKILL.

**Cause.** rustyline installs one handler for SIGINT and SIGWINCH, which writes a byte to a blocking socket that only the prompt reads. Tokio's handler called it too.
The next resize read the stale byte as Ctrl-C, and a full socket blocked the handler.

**Fix.** rustyline's handler of SIGINT is removed before Tokio's is installed, and SIGWINCH is discarded during an answer. Each prompt reads the width anew.

**Rejected.** rustyline's feature `signal-hook` has neither defect, but by its source it waits for the terminal while input is still in its buffer, which would stall pastes.

**Cost.** `kill -INT` no longer ends a chat that waits at its first prompt. The key Ctrl-C does.

**Tests.** `resize_after_an_interrupted_answer_does_not_end_the_conversation` and `many_resizes_do_not_block_an_answer` in crates/layerpool/tests/commands/chat.rs.
