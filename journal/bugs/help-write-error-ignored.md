# `--help` and `--version` exited with 0 if their output was lost

Id: the remainder of F42. Status: fixed.

Found by a model-run test of connectors, with `--help > /dev/full`.

**Cause.** clap's `exit` ignores the result of its write.

**Fix.** The program prints the text itself, and treats the result as any command's.

**Cost.** None.

**Test.** `output_that_cannot_be_written_is_an_error_unless_its_reader_has_exited` in crates/layerpool/tests/commands.rs.
