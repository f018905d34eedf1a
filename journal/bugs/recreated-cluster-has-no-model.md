# A cluster that was created again ignored `--model`

Id: history-1 (a regression). Status: fixed.

**Found by** a model-run test of the documented remedies.

**How it showed.** After `cluster` and `control.redb` had been deleted, the first command started pairing, or with `--new` waited for a model.

**Cause.** A `--model` that repeats the stored one is dropped, so that it does not undo a later change. That also happened without a cluster.

**Fix.** It is dropped only if the data directory belongs to a cluster. An interrupted change of the former cluster is forgotten.

**Cost.** None.

**Test.** `model_changes::first_command_creates_the_cluster_again_after_its_files_are_deleted`.
