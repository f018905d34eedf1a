# The disk space for an added model was miscounted

Status: fixed.

**Found by** a model-run tester, at 9a8a042d.

**How it showed.** A model larger than `--disk` never served, even on the machine that had its file. And `model add` replaced a serving model by one that fitted no disk, exited with 0, and the name answered 503.

**Cause.** The leader charged a source's own disk for the shards. The command's check ignored the default model's second copies and the draft model, which the leader counts.

**Fix.** A source needs no disk space, in both places, and the check counts what the leader counts. The advice names `--disk`.

**Cost.** None.

**Tests.** `added_model_beyond_the_disk_budget_serves_from_its_file` and `replacement_that_does_not_fit_beside_second_copies_is_refused`.
