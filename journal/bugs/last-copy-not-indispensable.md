# `indispensable_nodes` was empty while a node had the only copy

Status: fixed.

**Found by** a model-run test of a standby, as a lead.

**How it showed.** Just after the first plan, status named no machine, and the loss of a stage ended the service.

**Cause.** The leader assesses the machines 2 s after a change of the plan, and otherwise once a minute. A change of copies starts no assessment.

**Fix.** Status adds each stage that gossip shows as the only holder of a shard.

**Test.** `stage_with_the_only_copy_is_indispensable_from_its_first_answer` in crates/layerpool/tests/cluster/disks/copies.rs.
