# On a Btrfs disk that was full at the upgrade, a revocation without a quorum was not stored

Id: part of s3-operator-7. Status: fixed. [Revocations now live in `control.redb`](../durable-commands.md), which replaced the fix and the test below.

**Found by** a model, which read the [fix for ext4](revocation-after-full-disk-upgrade.md). The test below reproduced it on Btrfs.

**How it showed.** The disk has been full since before the upgrade, and nothing can be committed. `keys revoke` took effect, exited with 1 and said that a restart may undo it.

**Cause.** `revoked-keys` cannot be created, so the ids go to the settings' spare file. Btrfs overwrites a file in place only if it had the no-copy-on-write flag while it was empty,
and the previous release did not set that flag. Creating the spare again needs a data block.

**Fix.** Btrfs allocates metadata apart from data, so it still creates empty files. If `revoked-keys` fails for lack of space and the settings fail too, the command creates
and syncs an empty file `revoked-key-ID` for each id. A start reads these names, and the files are removed once `revoked-keys` has their ids.

**Cost.** A start, and each write of `revoked-keys`, lists the data directory. With its metadata exhausted too, the disk takes no write at all, and the command
fails as before. `pause` and `memory` still fail on such a disk, and say so.

**Test.** `revocations_survive_a_restart_on_a_btrfs_disk_that_was_full_at_the_upgrade` in crates/layerpool/tests/access/durability.rs (needs root). It gives a data directory
the previous release's spare file, and does not run that release.
