# `pause` and `leave` failed while the only voter was off

Id: operator-10 (`leave` without a voter). Status: partly fixed. If no other member runs, the machine stays a member until someone removes it, and no fix is possible.

**Found by** a model-run test of the operator's commands.

**How it showed.** The manual says that `pause` followed by `leave` leaves regardless. With the voter of two members off, `leave`
failed after 20 s and the node kept running.

**Cause.** `leave` always required a committed removal.

**Fix.** If no leader confirms the removal, a paused machine stores its departure and exits. The command fails, says that the others may
still admit it, and names the `remove` command that completes the removal. A first version exited with 0, and so confirmed a removal that
was not committed. A machine that is not paused fails and keeps running.

**Second fix** (J33). The running members, up to 16, store the departure with the changes of discarded histories. So they refuse the machine's link at once, also that of a voter, and send the departure to the next leader.
The command still exits with 1, since nothing is committed, and takes up to 5 s longer.

**What remains.** If no other member runs between the command and the machine's exit, the others receive exactly what they would from a machine that is switched off, and must keep that one.
Staying on until a voter returns would break the promise that a paused machine leaves regardless. Deleting its identity would gain nothing, since it keeps the join secret.

**Tests.** `exits::paused_node_leaves_while_the_only_voter_is_off`, `running_member_enforces_a_departure_without_a_quorum_and_has_it_committed`, and in the simulator
`departure_without_a_quorum_is_committed_by_the_member_that_stored_it`. `departure_while_the_only_voter_is_off_is_committed_after_its_return` there is an expected failure.
