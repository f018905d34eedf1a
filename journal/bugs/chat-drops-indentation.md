# `layerpool chat` dropped the indentation of a paste's first line

Id: s4-clients, minor. Status: fixed.

**Found by** a model-run test of the clients.

**How it showed.** Indented code was sent with its first line unindented and the others unchanged, which changes the meaning of Python or YAML.

**Cause.** The text that was trimmed to recognize commands was also the message.

**Fix.** A message of several lines keeps its leading whitespace. A single line is trimmed as before.

**Cost.** None.

**Test.** `pasted_lines_keep_the_indentation_of_the_first` in crates/layerpool/tests/commands/chat.rs.
