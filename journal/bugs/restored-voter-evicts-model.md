# A restored sole voter deleted the last copies of the selected model

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** The voter of two machines got a backup without `shards/` from before a `model set`, and started 15 s before the other. It deleted 20 of the later model's 100 files. The merge selected that model, and nothing served.

**Cause.** A sole voter confirms its state alone, and a confirmed state enables eviction. To that state, the later model's shards were a former model's.

**Fix.** The file `shards/retained-models` has the retained models and the revisions of their commands. While the state lacks one of those commands, the recorded models stay retained. That ends if a later command has run and all members are alive, since no merge can then restore it. Unlike the wait for absent members of a possible fork, this also holds against a fetch or a lowered budget, and for a backup from before the other members joined.

**Cost.** One small file, which earlier releases ignore. It protects only what this release has recorded.

**Test.** `voter_with_a_restored_state_keeps_the_shards_of_the_model_that_it_has_missed` in crates/layerpool/tests/cluster/disks/retained_models.rs.
