# After 1,000 revocations, a merge drops new keys

Id: the remainder of F14. Status: open.

Found by the model that wrote the merge of histories.

**Symptom.** A cluster has revoked 1,000 keys, and its history forks. A key that was created in the discarded history gets 401
after the merge.

**Cause.** The state forgets the oldest revoked keys. A key that it lacks is then either new or revoked long ago, and a machine
that was off for long holds the second kind as valid. Merging it would undo a revocation, so no absent key is merged.

**Rejected.** Comparing the key's state index with that of the oldest retained revocation. Indexes of two histories are unrelated,
so a machine that returns late could still restore a revoked key.

**Test.** `merge_keeps_a_new_key_after_a_thousand_revocations`, expected to fail. `node_that_only_lags_merges_nothing` shows the
other side.
