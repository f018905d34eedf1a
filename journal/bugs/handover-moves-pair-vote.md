# After a disk fault, a pair's vote stays on the spare

Id: history-7 (a regression of the fix to F66). Status: partly fixed, since [only an operator moves the vote](../epochs.md). A pair still needs its voter. `member_of_a_pair_serves_after_a_restart_without_the_voter` is an expected failure.

Found by a model-run test of recorded histories.

**Symptom.** The desktop of a pair ran the whole model, and handed over its vote during a disk fault. When it later restarted with
the laptop off, it served nothing. That also happened if the laptop was paused.

**Cause.** The vote stays on a machine whose budget could hold the model, and that rule ignored its availability.

**Fix.** Only an available machine counts as a spare.

**What remains, and why.** A pair has one voter, and survives the loss of only the other machine. With the vote on the desktop, the
spare cannot take over from it; with the vote on the spare, the desktop cannot restart alone. An earlier test of this rule reported
the first as a regression, and this one reported the second. The spare keeps the vote, since the first needs one fault and the
second needs two. Status names `recover` for the second.

**Cost.** Once the spare of such a pair has paused, the vote stays with the machine that runs the model, as in a new pair.

**Tests.** `recovered_vote_stays_with_a_spare_that_can_hold_the_model`,
`member_of_a_pair_that_restarts_without_the_voter_serves_only_after_a_recovery`.
