# A sole voter with a full disk silently blocked every repair

Id: F66. Status: partly fixed. Status names the disk and `recover`, but the automatic recovery below [was removed](../epochs.md), so nothing commits until an operator acts. `pair_commits_although_its_voter_cannot_write` is an expected failure.

Found by a model-run test of the control plane.

**Symptom.** In a cluster of two, the voter's disk filled and the other machine paused. Nothing served, status gave no cause, and
`recover` said that none was needed.

**Cause.** The voter could not commit its own replacement, and stayed leader, since it is its own quorum.

**Fix.** After 10 s of failed writes with work waiting, it steps down and asks a live member that has the same state to recover.
That recovery collects the voter's newest entry. Its status names the disk meanwhile.

**Regression,** found by a model-run test of this fix. The vote stayed on a spare machine, so the machine with the whole model could not
restart while the spare was off. After any recovery, a pair now gives its vote to the node that runs every stage, once that
has synced the state. The rule reads only the committed state, so it outlasts restarts. A further test showed that this took the failover from
a pair in which both machines can hold the model, so such a pair now keeps its voter (`recovered_vote_stays_with_a_spare_that_can_hold_the_model`).

**Why the rest cannot be fixed** (H31). A voter that cannot write cannot record that it has given up its vote. If the other machine takes over unaided, the voter may restart alone, lead again, and fork the history. Refusing to start alone would stop every pair whose other machine is off. [The stalled disk](sole-voter-stalled-disk.md) has the whole argument. A disk that is merely full no longer leads here, unless its file system always copies on write.

**Rejected.** Committing the change of voters in memory: after a restart, the voter could commit another state at the same index.

**Cost.** Epochs skip, as after any recovery.

**Tests.** `sole_voter_that_cannot_write_keeps_its_vote_until_a_member_recovers`, `vote_returns_to_the_sole_stage_once_it_can_write`.
