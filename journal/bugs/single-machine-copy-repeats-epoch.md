# A restored sole voter repeats the epochs that no member saw

Id: the remainder of F15, and history-4. Status: fixed by [epochs that need no detection of a restore](../epochs.md), which replaced the fix and the tests below.

Found by the model that fixed the case of two machines, and by a model-run test of recorded histories.

**Symptom.** The data directory of a single machine is restored, or that of a pair's voter whose other member was off during the lost
commits. The next plan has a number that an earlier one had. Chains still never mix, since their ids include a hash.

**Cause.** A sole voter skipped epochs only if a member did not answer. A member can be as outdated as the disk.

**Fix.** `control.redb` stores its own creation time, which a copy does not share. A sole voter whose file is a copy, or was lost,
continues from the clock. The mark is stored until it has done so.

**What remains.** A snapshot, or a write into the existing file, keeps the creation time. After a snapshot, the disk and every
message equal those of an ordinary restart, so no rule can treat the two differently.

**Rejected.** Continuing from the clock at every start, which gives every user of one or two machines 13-digit plan numbers; an
existing test requires that a restarted machine's next plan is number 2. Comparing the file's change time with that of the last
write: redb also writes when it closes, and a backup often follows that within a second.

**Cost.** Plan numbers have 13 digits after a sole voter's directory has been copied or moved to another disk. Storage format 4.

**Tests.** `restored_sole_voter_repeats_no_epoch`; the expected failure `old_disk_of_a_single_machine_repeats_no_epoch`, which restores a snapshot.
