# A sole voter on an old disk repeated epochs and lost keys

Id: F15 (KB2), and the lead on one-phase commits. Status: fixed, except for [the fork itself](recover-discards-commits.md), which cannot be prevented.

Found by a model-run test of the control plane, after it had been a documented limit.

**Symptom.** The voter of two machines was restored and started alone. Epoch 2 named two plans, and one side's confirmed key was
lost.

**Why the fork remains.** An old disk is byte for byte what a current disk once was. A voter that reaches nobody behaves alike
with both, so it either forks or never starts while the other machine is off.

**Fix.** The histories are merged ([recover-discards-commits.md](recover-discards-commits.md)). A sole voter that starts
without hearing from one of its members continues its epochs from the Unix time in milliseconds. It also skips a random number of
terms, since two histories with equal versions would never notice each other. It does not start a generation, which would let an
old disk outrank current ones. redb now commits in two phases: after one, a damaged newest commit silently became the previous
state.

**Limit.** See [copies that no member can correct](single-machine-copy-repeats-epoch.md).

**Cost.** In a cluster of two, plan numbers have 13 digits once the voter has started alone. Each write of the state syncs twice.

**Tests.** `sole_voter_on_an_old_disk_repeats_no_epoch_and_loses_no_key`,
`damage_to_the_newest_commit_does_not_yield_the_previous_one`.
