# In `layerpool chat`, Escape consumes the next key

Id: none. Status: partly fixed.

**Found by** a model-run test of the terminal.

**How it showed.** After Escape, the first character of the question was lost, however much later it was typed.

**Cause.** By default rustyline waits without a timeout for the rest of an escape sequence, and reads both keys as one with Alt.

**Fix.** The timeout is 100 ms.

**Still open.** Keys that are typed during an answer are read together at the next prompt. If Escape and another key are both among them, that key is lost. A fix has to read
the terminal during the answer, as for [long pastes](chat-cuts-pasted-line.md), and was not attempted.

**Cost.** Escape no longer serves as a slow prefix for Alt commands.

**Test.** `escape_key_does_not_consume_the_next_key` in crates/layerpool/tests/commands/chat.rs. `escape_key_during_an_answer_does_not_consume_the_next_key` is the expected failure.
