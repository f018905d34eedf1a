# A copy from when a cluster had one machine repeats epochs

Id: the remainder of F15. Status: open.

Found by the model that fixed the case of two machines.

**Symptom.** A data directory that lists no other member is restored and starts alone. Its next plan has a number that an earlier
one had. Chains still never mix, since their ids include a hash, and the histories are merged if members appear.

**Cause.** Such a start cannot be told from any other restart of a single machine.

**Rejected.** Continuing from the clock at every start. It would give every user of one machine 13-digit plan numbers, and an
existing test requires that a restarted machine's next plan is number 2.

**Test.** `old_disk_of_a_single_machine_repeats_no_epoch`, expected to fail.
