# A sole voter's backup from before the upgrade repeats epochs

Id: s4-upgrade 1. Status: fixed by [epochs that need no detection of a restore](../epochs.md), which replaced the fix and the tests below.

**Found by** a model-run test of upgrades. A single machine was backed up, upgraded and given another model. After the backup was copied
into an empty directory, a third model also answered as `epoch-2`.

**Cause.** A copy is recognised by the creation time that `control.redb` stores. Formats 1 to 3 store none, so they never counted as a copy.

**Fix.** Such a file counts as a copy if its modification time precedes its creation time, as after `cp -a`, `rsync -a` or `tar`.
A file that the earlier release wrote in place was modified after its creation, so an ordinary upgrade keeps its epoch numbers.

**What remains.** `cp -R` gives the copy a new modification time, and so does starting the earlier release on it.
A model-run test of the fix also repeated an epoch, in three of four tries, by killing this release at its first write to the copy.

**Rejected.** Counting every file of formats 1 to 3 as a copy, which gives 13-digit plan numbers to every cluster of one or two machines
that upgrades. Comparing the creation time with that of the newest plan, which does so for a sole voter that joined after that plan or was once moved to another disk.

**Cost.** Plan numbers have 13 digits if a sole voter's directory is copied between the earlier release's exit and the upgrade.

**Tests.** `backup_of_version_2_with_its_modification_time_repeats_no_epoch`; the expected failure
`backup_of_version_2_without_its_modification_time_repeats_no_epoch`.
