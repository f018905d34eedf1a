# After Ctrl-V, `layerpool chat` lost the later lines of a paste

Status: fixed.

**Found by** a model-run tester, at 910bf054. It was a regression from [the relay of keys](chat-prompt-keeps-color-codes.md).

**How it showed.** Ctrl-V or Escape directly before a paste of three lines sent the first line with a stray marker, and dropped the others.

**Cause.** The editor took the marker's first byte as the argument of that key, while the relay went on as for a paste.

**Fix.** The relay gives a pending prefix key an argument without effect before it passes the marker.

**Two more finds** of that tester:

| How it showed | Cause | Fix |
| --- | --- | --- |
| A pasted hyperlink (OSC 8) left its target in the message | Only the sequence's first two bytes were dropped | The sequence is removed at its terminator. Without one in its line, its text stays |
| Enter directly after two Escape keys sent nothing | The editor takes a third key as their argument | The relay gives them one without effect, before Enter, Ctrl-C or a paste |

**Tests.** `prefix_key_before_a_paste_is_ignored`, `pasted_link_loses_its_escape_sequences` and `enter_after_two_escape_keys_sends_the_line` in crates/layerpool/tests/cli/commands/chat.rs. Those tests also left their processes running, since each inherited the master of its own terminal. It is now closed at `exec`.
