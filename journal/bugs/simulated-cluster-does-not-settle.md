# Two simulated clusters served but did not settle

Id: none. Status: fixed.

**Found by** the simulator's seeds 630000 to 649999, at 90bed23. Both were traced at c8999f3, by printing each commit.

**How it showed.** Seeds 638606 and 643061 ended with "no recovery". No safety invariant failed, and two nodes reported all six slots.
The first guess, that the simulated operator had looked for removed machines too early, was wrong. The old disks were irrelevant too.
In both seeds, the only disk with a commit was erased.

**638606.** The leader of three voters removed one of them while the third was cut off. Two members have one voter, so the removal
committed on the leader's disk alone, and that disk was then erased. `recover` on the third machine made the removed one a member and a voter again.
That one remembered its notice and served nothing; after a restart it would have been a full member, and the old join code was valid again.

A node that has received a notice now repeats its removal to any leader that still answers it, which also rotates the secret again.
A refused handshake does not count as a notice, since that would let a refusal remove a member. Confirming a removal only once a second disk has it was rejected:
it would fail whenever the one other member is off. If the removed machine restarts before it meets the recovered cluster, no record is left anywhere, and the operator must repeat the command.

**643061.** The sole voter's disk was full, so it had the other member recover without an operator. That member's disk was erased before the voter
had stored the new generation, and the voter continued the old one. The automatic handover of the vote has been deleted.

**Tests.** `removal_outlasts_the_loss_of_the_only_disk_that_stored_it` and `full_disk_of_a_sole_voter_leaves_no_commit_to_the_other_members_disk` replace the two seeds.
