# A sole voter with a stalled disk silently blocked every repair

Id: history-3 (a gap in F66). Status: partly fixed, like [the full disk](sole-voter-full-disk.md). Status now names the disk and `recover`, and the automatic recovery below [was removed](../epochs.md).

Found by a model-run test of recorded histories.

**Symptom.** The disk of a pair's voter was frozen, and the other machine paused. Nothing served, status gave no cause, and `recover`
said that none was needed.

**Cause.** Only a write that had failed started the handover, and this one never returned.

**Fix.** A write that takes 30 s counts as failed until it completes. Service returned after 37 s.

**Cost.** A disk that is that slow once moves the vote, and epochs skip.

**Test.** `member_can_recover_beside_a_sole_voter_with_a_stalled_disk`, and the expected failure `pair_commits_although_the_disk_of_its_voter_has_stalled`.

**Why a voter that still runs cannot give its vote away.** Suppose that it does, without a write, and that the other machine then commits. The voter loses power, and starts while the other is off or cut off.
Its disk and its messages are the same as after a plain power cut at the moment when the disk stalled. In that case it must lead alone, or no pair would work with one machine off. So it leads in both, and its plans are discarded at the merge, which breaks the promise that a committed plan survives a restart.
A record in volatile memory would outlast a restart of the process, but not the reboot that a stalled disk usually gets. A periodic timestamp would only prove short interruptions safe. `recover` is the operator's acceptance of that risk. `pair_commits_although_the_disk_of_its_voter_has_stalled` is an expected failure.
