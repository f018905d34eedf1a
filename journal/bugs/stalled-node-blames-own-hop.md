# A stalled single node was blamed for its hop to itself

Id: a lead of s3-history-4. Status: fixed.

**Found by** a model-run test of [the fix for a hung compute thread](repair-reuses-stalled-node.md), in one of four runs on a single node.

**How it showed.** Just before the node refused its chain because of the stall, the leader reported the node's hop to itself as failed, and the answer failed.

**Cause.** A stalled node drops its links at once, and refuses the chain up to 4 s later. In between it answers the leader, so a broken link counts as a failed hop,
even if both ends are one process.

**Fix.** Such a link still interrupts the chain, but never counts as a failed hop or path. The refusal names the cause.

**A firewall on that link** (s4-break-control 5). A model-run test of this fix blocked a sole stage's packets to itself, and nothing served for over 100 s beside two spares.
The check for progress now replaces such a node after 40 s instead of two minutes.

**Cost.** Status then says that the node made no progress, and no longer names its path to itself.

**Tests.** `node_that_drops_the_link_to_itself_is_not_blamed_for_a_failed_hop` and `spare_replaces_a_node_that_cannot_connect_to_itself` in the simulator. The run with a stopped thread was not repeated.
