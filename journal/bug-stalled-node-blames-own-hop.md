# A stalled single node was blamed for its hop to itself

Id: a lead of s3-history-4. Status: fixed.

**Found by** a model-run test of [the fix for a hung compute thread](bug-repair-reuses-stalled-node.md), in one of four runs on a single node.

**How it showed.** Just before the node refused its chain because of the stall, the leader reported the node's hop to itself as failed, and the answer failed.

**Cause.** A stalled node drops its links at once, and refuses the chain up to 4 s later. In between it answers the leader, so a broken link counts as a failed hop,
even if both ends are one process.

**Fix.** Such a link still interrupts the chain, but never counts as a failed hop or path. The refusal names the cause.

**Cost.** A node that cannot connect to itself for another reason is replaced by the check for progress, after two minutes.

**Test.** `node_that_drops_the_link_to_itself_is_not_blamed_for_a_failed_hop` in the simulator. The run with a stopped thread was not repeated.
