# An epoch can name two plans after the clock is set back with the disks

Status: partly fixed. It is a thousand times less likely, and cannot be excluded.

**Found by** a model's review of the history (H15, J71).

**How it showed.** After a restore, epochs continued from the Unix time in milliseconds, plus a random gap below 1,000. With the clock at the same second, about one restore in a thousand repeated an epoch. The simulator's test of a hundred such restores fails with that gap.

**Fix.** Epochs continue from the time in microseconds, and the gap is below 1,000,000. Two histories can now meet only if they start in the same second of the clock, and then with a chance of their plan count in a million.
A wider gap does not fit: epochs are JSON numbers, which JavaScript reads exactly only below 2^53, and the time must remain their high part so that a later history has the higher epochs.

**Why the rest cannot be fixed.** A snapshot of all voters that restores their disks, clocks and random generators repeats every input of the lost history. Whatever number the program chose then, it chooses again. `plan_hash` tells the plans apart.

**Cost.** Plan numbers have 16 digits instead of 13 after a restart of all voters.

**Tests.** `hundred_restores_of_the_disk_together_with_the_clock_repeat_no_epoch`. `restore_of_the_disk_the_clock_and_the_random_state_repeats_no_epoch` is an expected failure.
