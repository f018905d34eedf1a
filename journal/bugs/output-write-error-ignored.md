# Commands ignored a failure to write their output

Id: F42. Status: fixed.

Found by a model-run test of the clients. `layerpool chat > FILE` on a full disk exited with 0 and no answer. Every
other command did the same, including the one that prints a new key.

**Cause.** `write_output` ignored all errors, where only a reader that has exited is harmless.

**Fix.** It records the first other error, and every command but `up` fails with it at its end. `chat` fails after the
answer that it could not write.

**Cost.** None. A node still outlives a full disk under its log.

**Test.** `output_that_cannot_be_written_is_an_error_unless_its_reader_has_exited` in
crates/layerpool/tests/commands.rs.
