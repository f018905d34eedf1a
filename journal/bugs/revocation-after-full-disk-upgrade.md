# After an upgrade on a full disk, a revocation without a quorum did not outlast a restart

Id: s3-operator-7 (a regression). Status: fixed. [Revocations now live in `control.redb`](../durable-commands.md), which replaced the fix and the test below.

**Found by** a model-run test of the operator's commands. It also found that the changelog did not name the files `revoked-keys` and `replaced-secrets`, which it now does.

**How it showed.** The disk was full at the upgrade, and the other voters were off. `keys revoke` exited with 1, and after a restart the key worked again.

**Cause.** Revocations moved to the new file `revoked-keys`, for which there was no space. The previous release kept them in the reserved space of the settings.

**Fix.** If that file cannot be written, the command stores its ids in the settings, from where a start still reads them. They leave the settings once the file has them.

**Cost.** The settings' reserve holds only some tens of ids, and none on a [Btrfs disk that was full at the upgrade](revocation-on-full-btrfs-after-upgrade.md), where the former spare file cannot be overwritten in place.
The command then records the ids as the names of empty files.

**Test.** `durability::revocation_that_its_file_cannot_take_is_stored_in_the_settings`.
