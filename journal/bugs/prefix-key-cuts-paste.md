# After Ctrl-V, `layerpool chat` lost the later lines of a paste

Status: fixed for that case. Enter directly after two Escape keys sends nothing, and a pasted hyperlink (OSC 8) leaves a part of its escape sequence. The same tester saw those, no fix was attempted, and each has an expected failure.

**Found by** a model-run tester, at 910bf054. It was a regression from [the relay of keys](chat-prompt-keeps-color-codes.md).

**How it showed.** Ctrl-V or Escape directly before a paste of three lines sent the first line with a stray marker, and dropped the others.

**Cause.** The editor took the marker's first byte as the argument of that key, while the relay went on as for a paste.

**Fix.** The relay gives a pending prefix key an argument without effect before it passes the marker.

**Test.** `prefix_key_before_a_paste_is_ignored` in crates/layerpool/tests/cli/commands/chat.rs. Those tests also left their processes running, since each inherited the master of its own terminal. It is now closed at `exec`.
