# A restart undid commands that ran on a full Btrfs disk

Id: F10. Status: fixed.

**Found by** a model-run test that followed a known issue.

**Symptom.** On a full Btrfs disk, `keys revoke`, `memory` and `pause` succeeded with a warning, and a restart undid them.

**Cause.** The reserved file was overwritten in place, which needs new blocks on a file system that copies on write.

**Fix.** On Linux a spare file gets the flag `NOCOW` while it is empty, and then whole blocks, so that Btrfs neither copies it
nor stores it inline. A node rewrites `settings.json` at its start, since that file is the next spare. Where a write still
fails (APFS, ZFS, a snapshot that shares the blocks, exhausted metadata), the change is in force, and the command fails and
says that a restart undoes it. A revocation that the voters have committed succeeds regardless.

**Rejected.** Deleting a ballast file frees its space for whichever program filled the disk, and works once.

**Cost.** A second sync for each write of a small file. Btrfs keeps no checksums for these files. A command that cannot be
stored exits with 1 in place of 0.

**Tests.** `commands_on_a_full_btrfs_disk_survive_a_restart` and
`command_that_is_neither_stored_nor_committed_fails_and_can_be_repeated` in `crates/layerpool/tests/access/durability.rs`.
