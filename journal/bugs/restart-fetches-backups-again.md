# A restarted stage evicted backups and fetched them again

Status: fixed.

**Found by** a run of `testbed cases quick-restart` on two cores.

**How it showed.** A stage whose disk held 28 layers, 23 of them its own, received six layers after a restart, and had no new file.

**Cause.** A restarted stage has no measured link for a moment. The leader assigned all backups for that pool, and again after the measurement, so a tight disk exchanged its copies and then exchanged them back. Debug logs of the case showed this after most restarts.

Reading the code gave three further faults. The planner subtracted from a disk only those stage shards that gossip had announced, so it could assign more backups than fit. A fetch of some backups evicted the other backups before unassigned copies. And a fetch could precede the first pins.

**Fix.** A stage that is merely unmeasured causes no new assignment. The planner counts all of a stage's shards. Unassigned copies are evicted first. [Nothing is evicted before the pins](restart-evicts-last-copy.md).

The case then passed four of four runs on two cores. In the two logs that were read, copies moved only in one direction.

**Failed attempt.** With only the three further faults fixed, the case still failed in two of four runs. That build also made second copies as soon as the default model had no chain, which displaced backups during a restart. It now waits for a minute.

**Cost.** None.

**Tests.** `stage_that_is_unmeasured_after_a_restart_moves_no_backup` in the simulator, `backups_leave_room_for_stage_shards_that_are_not_announced_yet` in the planner, and `fetch_of_some_backups_evicts_unassigned_copies_before_the_other_backups` in the store.
