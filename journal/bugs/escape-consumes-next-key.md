# In `layerpool chat`, Escape consumed the next key

Id: none. Status: fixed.

**Found by** a model-run test of the terminal.

**How it showed.** After Escape, the first character of the question was lost, however much later it was typed.

**Cause.** By default rustyline waits without a timeout for the rest of an escape sequence, and reads both keys as one with Alt.

**Fix.** The timeout is 100 ms.

Keys that were typed during an answer were still read together at the next prompt, which lost the time between them. The command now
[reads the terminal during the answer](chat-cuts-pasted-line.md#reading-during-an-answer).

**Cost.** Escape no longer serves as a slow prefix for Alt commands.

**Test.** `escape_key_does_not_consume_the_next_key` in crates/layerpool/tests/commands/chat.rs, and `escape_key_during_an_answer_does_not_consume_the_next_key`.
