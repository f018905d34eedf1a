# `model set SOURCE` forgot the source when slots were missing

Id: F79. Status: fixed.

**Found by** a model-run test of the operator's commands. The remedy for lost shards restored service, reported failure because a slot was
missing, and was undone by the next restart.

**Cause.** The command required all slots even for an unchanged workload, and its rollback restored the earlier source.

**Fix.** A workload with the served weights, sessions and context is never refused, whatever its metadata. The new source is stored before the commit, beside the earlier one, and replaces it once
the cluster serves its model. So a node that restarts during a change also reopens both.

**Cost.** The command succeeds with fewer slots, and says so.

**Test.** `model_changes::source_that_is_supplied_while_slots_are_missing_outlasts_a_restart`.
