# An `up --model` that is refused after its start keeps its other options

Status: open. `start_whose_model_has_an_added_name_keeps_no_option` in crates/layerpool/tests/cli/data_directory.rs is an expected failure.

**Found by** a model-run tester, at abf0dd45. It is a remainder of [G16](refused-start-stores-options.md).

**How it shows.** An added model has the name of SOURCE, or its file fails while it is hashed. `up --model SOURCE --memory 900MB --name other` exits with 1, and the next plain `up` has that budget and name. An earlier release's directory is also converted.

**Cause.** That refusal needs the running node, which has stored its options by then.

**No fix was attempted.** The node may have served under those options for hours of a download, and a confirmed `layerpool memory` may have followed, so restoring the earlier settings could undo a command.
Continuing with a warning would let a script believe that its model had been selected.
