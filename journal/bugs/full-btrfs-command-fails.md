# A command was not stored on a full Btrfs disk

Id: none. Status: open, and not traced.

**Found by** CI at 557e56d. In `commands_on_a_full_btrfs_disk_survive_a_restart`, `resume` exited with 1 and said that its change was in force but not durable.
The test passed at b2864db. It is unchanged, and no fix was tried.

**No expected failure.** It was seen once.
