# A node does not start after an upgrade on a full disk

Status: partly fixed. Known as H32.

**Found by** a model-run reading of the history.

**How it showed.** 574afca started on a full disk. Its successor exited with "cannot upgrade the data directory".

**Cause.** The migration needs a few blocks, and reserved 1 MB for the control state. It deleted the 68 kB that 574afca had reserved only afterwards.

**Fix.** It deletes that reserve first. If the control state's file cannot get its own reserve, it grows only as far as the write needs.

**What remains.** A directory without that reserve and without stored pages, from an earlier release or a backup, still needs free space. So may a large state. The node names the cause and loses nothing. Btrfs was not tried.
[A migration in memory](../migration.md) was rejected earlier, and not tried again.

**Cost.** On such a disk, a later write of the state can fail, as it could with 574afca.

**Test.** `migration_on_a_full_disk_uses_the_space_that_the_earlier_release_reserved`. `node_without_reserved_space_starts_after_an_upgrade_on_a_full_disk` is expected to fail.

**A changed set-up.** The first of these failed in one CI run, where the node could not create `shards/shards`. A real directory of 574afca always has it, but the fixture had lost the empty directory, so the result depended on the blocks that the migration left. The set-up now creates it before it fills the disk. No assertion changed.
