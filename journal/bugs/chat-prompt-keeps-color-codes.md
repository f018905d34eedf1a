# `layerpool chat` sent parts of the color codes of a paste, and lost the start of a paste

Status: fixed.

**Found by** model-run testers: the codes at aaf55d4e, and the lost start at 9a8a042d, as a regression of [an earlier fix](chat-cuts-pasted-line.md).

**How it showed.** `disk ESC[31m5ESC[0m GB`, pasted at the prompt, was sent as `disk 5m GB`. If Enter and the start of a paste arrived together, that start was lost, and the rest was sent line by line.

**Cause.** rustyline reads the terminal through a private buffer. It decodes each escape sequence of a paste as a key, and stops within one that no key sends. The chat emptied that buffer by running the editor with a read timeout, which ended within a paste and dropped it.

**Rejected.** rustyline 19 decodes alike. A key binding cannot tell how much of a sequence was consumed, and no hook runs between the display and the next read.

**Fix.** During the prompt, the editor reads a pseudo-terminal. A thread passes it the keys up to Enter, and each paste after `TypeAhead` has decoded it. Later input goes to `TypeAhead` unchanged, so the editor's buffer is always empty. With redirected output, standard output is the terminal meanwhile.

**Regressions,** found by a model-run tester and fixed. After Escape and a pause, or a quoted Ctrl-V, Enter was taken for an argument, and the input behind it was lost. After `bg` and `fg` the thread blocked in a read; setting the mode now stops a background job first.

**Cost.** A thread that wakes ten times a second at the prompt, and a system that has pseudo-terminals. Lines that follow Enter are no longer shown twice.

**Test.** `paste_at_the_prompt_loses_its_whole_color_codes`, `paste_that_follows_enter_in_two_parts_is_sent_whole` and `long_paste_is_inserted_at_the_cursor_and_the_history_recalls_it` in crates/layerpool/tests/cli/commands/chat.rs.
