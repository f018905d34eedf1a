# `recover` on a removed machine undid its removal

Id: operator-9. Status: fixed.

Found by a model-run test of the operator's commands.

**Symptom.** A removed machine ran `recover`. A laptop that had been off adopted that history and passed it to the voters. The
removed machine led the cluster, and a revoked key worked.

**Cause.** `recover` ignored the removal, and voters adopted any higher generation.

**Fix.** A machine that knows of its removal, or has accepted an entry with it, refuses the command. One that does not know can
still recover. So no node adopts a generation whose quorum needs a machine that it has removed, and a leader that sees one starts
a higher generation from its own state, which the laptop then adopts.

**Failed attempt.** The merge of histories alone kept the revocation, but left the voters with the removed machine as their only
voter, and so without a leader.

A model-run test of the fix found that a restarted voter still accepted such an entry while it confirmed its state, and then
never led. The cluster stayed split, and one side accepted a revoked key. The confirmation now makes the same check, and so does a
follower that is sent such an entry.

**Cost.** The leader chooses its voters again, and epochs skip.

**Tests.** `removed_node_cannot_recover`, `history_that_depends_on_a_removed_node_replaces_no_other`,
`restarted_sole_voter_accepts_no_history_that_depends_on_a_removed_node`, `append_of_a_history_that_depends_on_a_removed_node_is_not_accepted`.
