# A merge deleted the last copies of the model that it then selected

Status: fixed. Known as G8.

**Found by** a model-run tester.

**How it showed.** One side of a partition ran `model set`, and the other `recover`. The holder adopted the recovered state, whose leader was off, and deleted the new model's shards.

**Cause.** Each caller listed the current models itself, and none counted the selections that wait for a merge.

**Fix.** `control/src/retained_models.rs` is the one list: the provisional, confirmed, served, added, draft and unmerged models, with their prediction layers. Pins, sources, second copies, `remove` and status use it.

**Cost.** The shards of an unmerged model stay until the merge.

**Test.** `forks::model_of_a_discarded_history_is_retained_until_the_merge`, and the tests of `retained_models.rs`.
