# One start by root made the data directory unusable for its owner

Id: s3-operator-3 (a regression). Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A user's node was started once by root with the same data directory, as by `sudo layerpool up`. The user's next start failed with `settings.json: Permission denied`.

**Cause.** The settings and keys are replaced at each start by new private files, which belonged to the current user. So did every other state file that the node replaced.

**Fix.** A file that replaces a state file, and its spare, get the owner and group of that file.

**Rejected.** Refusing a directory of another user would stop containers that run as root on a user's volume.

**Cost.** None. New state files, shards and directories (J55) [get the owner of their directory](first-start-by-root-locks-out-owner.md).

**Test.** `file_that_root_replaces_keeps_its_owner` in crates/platform and `shard_that_root_downloads_gets_the_owner_of_the_data_directory` in crates/store, which need root.
