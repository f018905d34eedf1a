# A restarted stage evicted backups and fetched them again

Status: fixed.

**Found by** a run of `testbed cases quick-restart` on two cores.

**How it showed.** A stage whose disk held 28 layers, 23 of them its own, received six layers after a restart, and had no new file.

**Cause.** Reading the code gave three faults. The planner subtracted from a disk only those stage shards that gossip had announced, so soon after a load it assigned more backups than fit. A fetch of some backups, such as those for a suspected stage, evicted the other backups before unassigned copies. And a fetch could precede the first pins. The run's logs were not kept, so their shares are unknown.

**Fix.** The planner counts all of a stage's shards. Unassigned copies are evicted first. [Nothing is evicted before the pins](restart-evicts-last-copy.md).

**Cost.** None.

**Test.** `backups_leave_room_for_stage_shards_that_are_not_announced_yet` in the planner, and `fetch_of_some_backups_evicts_unassigned_copies_before_the_other_backups` in the store.
