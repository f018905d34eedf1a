# One dead voter of three and one restart stop all planning

Id: F70. Status: open; no fix is possible while a voter may restart on an old disk. `two_of_three_voters_elect_a_leader_after_one_has_restarted` is an expected failure.

**Found by** the design of the consensus (`consensus.md`), and shown by a model-run test of recorded histories.

**How it shows.** Voter C is dead and voter A restarts before C is replaced. A and B elect no leader until C returns or `recover`
is run. Intact chains keep serving.

**Cause.** A restarted voter does not trust its disk, and must hear from both others (`consensus/confirmation.rs`).

**Why three voters cannot do better.** Compare two histories. In the first, A's disk is current and nothing else happened. In the
second, A and C committed an entry while B lagged, and A then restarted from a copy of its disk from before that entry. A and B have
the same disks and receive the same messages in both. A rule that lets them elect a leader in the first does so in the second, and
loses a committed entry. The only other way out is to let no entry commit without B, but then one dead voter stops all commits.
So three voters tolerate an old disk or this outage, not both, unless something outside the disk proves its age.
The project promises the former. Five voters tolerate both, since the three others intersect every quorum.

**A graceful restart** could prove the disk's age to B. A would stop acknowledging, store a random token with its last write, and give it to B, which keeps it in memory and accepts it once.
A copy of that disk cannot use it again, since every start of one of three voters asks B. This was judged on paper and not attempted. It needs two messages, a stored field and a shutdown that ends
consensus before that write. It must also be invalidated by each change of voters and each `recover`, and a mistake there loses a commit. Random schedules have [missed such a race](../consensus.md#old-disks) before.
It would not help after a crash or a power cut, nor if B restarts too.

**Fix.** None. `recover` is the operator's statement that the risk is acceptable.

**Test.** `two_of_three_voters_elect_a_leader_after_one_has_restarted` is expected to fail.
