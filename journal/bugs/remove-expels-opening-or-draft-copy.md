# `remove` expelled the only holder of a draft model, or of a copy that was opening

Status: fixed. Known as G13.

**Found by** a model-run tester.

**How it showed.** `remove` without `--force` succeeded with no warning, and no machine had the weights afterwards.

**Cause.** Its list of models omitted draft models, and its list of shards the prediction layer. A node declared that it was opening a source only for the one that a command had selected.

**Fix.** It checks every shard of every retained model. A node declares each source that it is opening, and does so from its start until it has read its state.

**Cost.** `remove` verifies more shards.

**Test.** `disks::retained_models::only_holder_of_the_draft_model_is_not_removed` and `only_holder_is_not_removed_while_it_opens_its_copy`.
