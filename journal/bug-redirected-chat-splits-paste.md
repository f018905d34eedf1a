# With redirected output, `layerpool chat` split a paste during an answer

Id: none; a remainder of connectors-2. Status: fixed.

**Found by** a model that reran the earlier tests of the terminal after the fix of [bracketed paste after `fg`](bug-chat-cuts-pasted-line.md).

**How it showed.** In `layerpool chat | tee log`, two lines that were pasted during an answer were sent as two questions, the first without
Enter, and both without their tabs. A paste at the prompt was right.

**Cause.** The editor turns bracketed paste off after each line. The chat turned it on again through standard output, and so left it off when that was no terminal.

**Fix.** The sequence then goes to standard error, if that is a terminal.

**Cost.** None. If both streams are redirected, such a paste is still split.

**Test.** `bracketed_paste_is_enabled_during_an_answer_with_redirected_output` in crates/layerpool/tests/commands/chat.rs.
