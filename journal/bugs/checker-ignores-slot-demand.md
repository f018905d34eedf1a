# The checker counted the standby of a draining chain as a second plan

Status: fixed, in the check.

**Found by** CI: `faults --model-changes` once reported that epoch 8 had 16 slots in four chains, with 12 sessions. Every node listed the same entry for that epoch, and no answer differed.

**Cause.** The check finds two plans under one epoch by the slots of all chains that status has ever shown with it. The campaign's third fault follows a change from three replicas of four slots to another model.
If it hits a replica that still finishes answers, `drain_takeover.rs` replaces that one by its standby. This needs no plan, so the standby has the replica's epoch, and the check counted both.
In the simulator, a pause of a draining chain's stage shows two chains with all slots under one epoch, one after the other.

**Reproduced** at abf0dd45 in 2 of 11 runs of that campaign on shared cores. In both histories, the fourth chain was listed by that epoch, was in no entry, and was only ever draining.
With the new check, 21 of 21 runs passed.
A later CI run of abf0dd45 failed among the fault steps, and its message was cut off. This is the likely cause, but no proof: it was the only failure in 41 repetitions of those steps with that commit.
CI now prints failed steps last, and without the backtrace.

**Why it was not demand.** A first plan has exactly the sessions, in at most three chains for 12. A repair or an improvement adds no slot beyond them, and an expansion needs a measured mean of over 12 requests. The campaign has five users.
`retained_slot_count` only delays the release of chains that exist, and a change of model replaces all of those.

**Failed attempt.** The limit was first raised to the slots in the epoch's own entry. That allowed a plan with too many slots, and still failed on both histories, since no entry has the standby.

**Fix.** The limit is the sessions in every campaign. The sum omits only a chain that its epoch's plan lists, that no entry has, and that status has only shown as draining.

**Cost.** None.

**Test.** `only_a_listed_standby_that_drains_may_exceed_the_sessions_of_its_epoch`.
