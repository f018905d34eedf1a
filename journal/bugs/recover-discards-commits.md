# `recover` discarded confirmed removals, revocations and keys

Id: F14 (KB1). Status: partly fixed. The fork itself cannot be prevented. `plan_behind_a_partition_survives_a_recovery` is an expected failure.

Found by a model-run test of the control plane, after it had been a documented limit.

**Symptom.** A laptop that was cut off ran `recover`, as its status advised. When it returned, a revoked key worked again, a new
key was lost, and a removed machine was a member.

**Cause.** Every node adopts the state with the highest version, whole.

**Why the fork remains.** The laptop receives the same messages, none, whether the voters are destroyed or unreachable. `recover`
must succeed in the first case, so it does in the second, while the voters rightly go on committing.

**Fix.** Members, keys, removals, revocations and cache generations only accumulate. Whenever a node replaces its state, it stores
those that the new one lacks in the same write, enforces them, and sends them to the leader until they are committed. A merged
removal rotates the secret again; a removed voter is replaced first. Comparing contents needs no record of ancestry, and also
covers forks within one generation. Plans cannot be merged: the state records them, and status names them for a
week. The [later `model set`](merge-discards-model.md) remains.

[Another fix](merge-beyond-revoked-key-limit.md) extends this beyond 1,000 revoked keys.

**Clocks.** Two commands on the two sides of a partition have no causal order, so only clocks can say which came later. A skew cannot be measured afterwards either, since a clock may have been set in between.
The merge therefore follows the clocks and tells the operator. It did so only for `model set`, and not if both were the cluster's first. An added model now records its earlier commands too, so a merge tells a discarded `model add` or `model remove` from one that the other side had seen.
The warning says that clocks have decided, and to repeat the command if it should apply.

**Cost.** Each commit compares the tables of members and keys once more. Storage format 3.

**Tests.** `changes_behind_a_partition_survive_a_recovery_and_restarts`, `merge_removes_a_voter_of_the_surviving_history`,
`node_that_only_lags_merges_nothing`, `merge_names_the_discarded_addition_whichever_clock_is_ahead`, `merge_records_the_earlier_of_two_first_commands`, `plan_that_a_recovery_behind_a_partition_discards_is_named_on_every_node`.
