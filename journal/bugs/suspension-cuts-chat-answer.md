# A long suspension could cut an answer of `layerpool chat`

Id: none. Status: fixed.

**Found by** a model that reran a test of job control.

**How it showed.** After Ctrl-Z, 32 s and `fg`, the conversation kept only the 2 of 8 lines from before the suspension, in 2 of 8 runs (0 of 6 with the fix).

**Cause,** from the code. The read timeout of 30 s ran on while the process was stopped. On resuming, it raced with the task that reads the connection.

**Fix.** The timeout counts 30 waits of one second, of which a suspension uses up one.

**Cost.** None.

**Test.** `read_timeout_excludes_a_suspension` in crates/layerpool/src/commands/client.rs, on a paused clock.
