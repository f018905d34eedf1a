# `pause` and `leave` failed while the only voter was off

Id: operator-10 (`leave` without a voter). Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** The manual says that `pause` followed by `leave` leaves regardless. With the voter of two members off, `leave`
failed after 20 s and the node kept running.

**Cause.** `leave` always required a committed removal.

**Fix.** If no leader confirms the removal, a paused machine stores its departure and exits. The command fails, says that the others may
still admit it, and names the `remove` command that completes the removal. A first version exited with 0, and so confirmed a removal that
was not committed. A machine that is not paused fails and keeps running.

**Cost.** Until that `remove`, the cluster lists a dead member whose identity and share link remain valid. No machine can change
that without a quorum.

**Test.** `exits::paused_node_leaves_while_the_only_voter_is_off`.
