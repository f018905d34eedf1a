# A node does not start after an upgrade on a full disk

Status: fixed. Known as H32.

**Found by** a model-run reading of the history.

**How it showed.** 574afca started on a full disk. Its successor exited with "cannot upgrade the data directory".

**Cause.** The migration needs a few blocks, and reserved 1 MB for the control state. It deleted the 68 kB that 574afca had reserved only afterwards.

**Fix.** It deletes that reserve first. If the control state's file cannot get its own reserve, it grows only as far as the write needs.

A directory without that reserve, from an earlier release or a backup, still did not start. Now a step that the disk refuses takes effect in memory. [That was rejected earlier](../migration.md), since later writes would have to know
which files are authoritative. They need not: the earlier files stay until a start has stored the state, and converting them again changes nothing. The one exception was a revocation in the earlier settings, which
a write of the settings would drop before the state has it. The settings keep that field until then.

A backup that drops empty directories also failed, because the store created them at its start. It now does so before its first download, if the disk was full then.

**Cost.** On such a disk, a later write of the state can fail, as it could with 574afca. Btrfs was not tried.

**Tests.** `migration_on_a_full_disk_uses_the_space_that_the_earlier_release_reserved`, the former expected failure `node_without_reserved_space_starts_after_an_upgrade_on_a_full_disk`, and
`revocation_in_the_settings_outlasts_a_start_that_can_write_only_those`. The second replaces a test that asserted the exit, and has its check that nothing is lost.

**A changed set-up.** The first of these failed in one CI run, where the node could not create `shards/shards`, which the fixture had lost. 9a8a042d made the set-up create it. A second reader, a model, found that change
as strict, and noted the backup above. The set-up no longer creates it.
