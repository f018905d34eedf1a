# With redirected output, `layerpool chat` split a paste during an answer

Id: none; a remainder of connectors-2. Status: fixed.

**Found by** a model that reran the earlier tests of the terminal after the fix of [bracketed paste after `fg`](chat-cuts-pasted-line.md).

**How it showed.** In `layerpool chat | tee log`, two lines that were pasted during an answer were sent as two questions, the first without
Enter, and both without their tabs. A paste at the prompt was right.

**Cause.** The editor turns bracketed paste off after each line. The chat turned it on again through standard output, and so left it off when that was no terminal.

**Fix.** The sequence then goes to `/dev/tty`, which the editor uses too. A first fix wrote it to standard error, and so failed for `2>&1 | tee log`.

**Cost.** None.

**Test.** `bracketed_paste_is_enabled_during_an_answer_with_redirected_output` and `bracketed_paste_is_enabled_during_an_answer_with_redirected_standard_error` in crates/layerpool/tests/commands/chat.rs.
