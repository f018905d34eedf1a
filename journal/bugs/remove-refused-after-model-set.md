# `remove` was refused right after `model set`, although the stage had every shard

Id: a lead of the upgrade test. Status: fixed.

Found once by a model-run test of upgrades; 3 s later the command passed.

**Cause.** By reading: only members that had announced a shard were asked to verify it, and announcements lag.

**Fix.** The nodes of the model's unbroken chains are also asked for their stages' shards. A copy still counts only after
its holder has verified it.

**Cost.** A refusal takes one more request for each shard.

**Test.** `stage_is_asked_for_a_shard_that_it_has_not_announced` in crates/layerpool/src/node/admin/last_copies.rs. It covers
the choice of nodes, not the race.
