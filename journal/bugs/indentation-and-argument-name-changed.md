# An answer lost its first indentation, and the argument `a>b` became `a`

Status: fixed.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** Code directly after `</think>` lost the indentation of its first line. In Qwen3.5's format, the rest of the name became part of the value.

**Cause.** All whitespace after a marker was dropped. A name ended at the first `>`.

**Fix.** Whitespace after the last line feed is kept. A declared name that the text continues takes precedence.

**Cost.** None.

**Tests.** `first_line_after_the_reasoning_keeps_its_indentation` and `argument_name_can_contain_the_end_of_its_tag` in crates/chat/tests/chat/calls.rs.
