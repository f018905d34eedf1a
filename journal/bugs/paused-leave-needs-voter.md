# `pause` and `leave` failed while the only voter was off

Id: operator-10 (`leave` without a voter). Status: partly fixed. The machine leaves, but stays a member until someone removes it.

**Found by** a model-run test of the operator's commands.

**How it showed.** The manual says that `pause` followed by `leave` leaves regardless. With the voter of two members off, `leave`
failed after 20 s and the node kept running.

**Cause.** `leave` always required a committed removal.

**Fix.** If no leader confirms the removal, a paused machine stores its departure and exits. The command fails, says that the others may
still admit it, and names the `remove` command that completes the removal. A first version exited with 0, and so confirmed a removal that
was not committed. A machine that is not paused fails and keeps running.

**What remains** (J33). Until that `remove`, the cluster lists a dead member whose identity and share link remain valid. While the voters are off, nothing can reach them, and afterwards the departed machine no longer runs.
Deleting its identity would gain nothing, since a machine that leaves keeps the join secret. Revoking its link by gossip would reach only running members, and would close the gateways that personal keys use too.

**Test.** `exits::paused_node_leaves_while_the_only_voter_is_off`. `departure_while_the_only_voter_is_off_is_committed_after_its_return` in the simulator is an expected failure.
