# `resume` reported a cancellation, and some machines restarted

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** In 2 of 22 rounds with `resume` at the last moment, one of four nodes restarted.

**Cause.** Any node could cancel at any time, while a node restarts once it has seen every other's phase `Restarting`.

**Fix.** That phase is a vote, as in a two-phase commit. A node that has not reached it turns any cancellation into a vote against, and one that has obeys only such a vote. `resume` reports the outcome that it then sees.

**Rejected.** Answering "too late" on every node that has voted: the others may wait for long answers, and the command must work on any machine meanwhile.

**Cost.** `resume` waits up to 5 s during an upgrade.

**Test.** `only_a_node_of_the_upgrade_that_has_not_agreed_to_restart_can_oppose_it`, and `resume_on_a_machine_that_is_ready_to_restart_cancels_the_upgrade_while_another_is_not` in crates/layerpool/tests/cluster/upgrade.rs. Only the tester's script has the race itself.
