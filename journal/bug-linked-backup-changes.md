# A backup of hard links changed with the node's control state

Id: a lead of the history test. Status: fixed.

Found by a model-run test of recorded histories. After `cp -al`, the backup's `control.redb` followed every later commit,
and an upgrade would migrate it to a format that the earlier release cannot read.

**Cause.** redb writes in place. Every other file is replaced by a rename.

**Fix.** Before each write, a file that has another hard link is replaced with a copy. The backup is then an old disk
whose file has the original's creation time, so the stored time is now the later of the file's and its directory's. A
backup that is restored into a newer directory therefore counts as a copy. In the existing directory or an older one it does not,
and [can repeat an epoch](bug-single-machine-copy-repeats-epoch.md), as a model-run test showed.

**What remains.** If the disk has no space for the copy, the node warns and writes in place, since a commit may be a
revocation. redb also writes its closing record to the backup's file, which changes no state.

**Cost.** One `stat` for each write.

**Test.** `hard_linked_backup_keeps_its_state_and_counts_as_restored` in crates/control/src/storage.rs.
