# A backup of hard links changed with the node's control state

Id: a lead of the history test. Status: fixed. Its last part, on a full disk, was known as J5.

Found by a model-run test of recorded histories. After `cp -al`, the backup's `control.redb` followed every later commit,
and an upgrade would migrate it to a format that the earlier release cannot read.

**Cause.** redb writes in place. Every other file is replaced by a rename.

**Fix.** Before each write, a file that has another hard link is replaced with a copy. The backup is then an old disk
whose file has the original's creation time, so the stored time is the sum of the file's and its directory's, and a file
that has another hard link at a start counts as restored.

**Failed attempt.** The later of the two times missed a backup that was linked back into the existing directory, or whose
own directory was older than the file. A model-run test showed one epoch for two plans in both cases (break3-models-1).

**On a full disk** the node used to write in place. The write now fails until there is space or the backup is deleted, so a sole voter then commits
nothing. A reserved spare cannot help, since `cp -al` links that too. `linked_file_that_cannot_be_replaced_is_not_overwritten` in
crates/control/src/storage/row_file.rs covers it.

**Limits.** redb also writes its closing record to the backup's file, which changes no state. A backup that is linked back into the existing
directory, and deleted before the start, equals [a snapshot](single-machine-copy-repeats-epoch.md).

**Cost.** One `stat` for each write. A sole voter's plan numbers have 13 digits after it has started with a linked file.

**Tests.** `hard_linked_backup_keeps_its_state_and_counts_as_restored` and
`hard_linked_backup_counts_as_restored_in_the_same_directory_and_in_an_older_one` in crates/control/src/storage.rs.
