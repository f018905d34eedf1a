# A sole voter with a stalled disk silently blocked every repair

Id: history-3 (a gap in F66). Status: partly fixed, like [the full disk](sole-voter-full-disk.md). Status now names the disk and `recover`, and the automatic recovery below [was removed](../epochs.md).

Found by a model-run test of recorded histories.

**Symptom.** The disk of a pair's voter was frozen, and the other machine paused. Nothing served, status gave no cause, and `recover`
said that none was needed.

**Cause.** Only a write that had failed started the handover, and this one never returned.

**Fix.** A write that takes 30 s counts as failed until it completes. Service returned after 37 s.

**Cost.** A disk that is that slow once moves the vote, and epochs skip.

**Test.** `sole_voter_with_a_stalled_disk_hands_over_to_a_member`.
