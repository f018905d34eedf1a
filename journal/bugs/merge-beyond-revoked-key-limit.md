# After 1,000 revocations, a merge drops new keys

Id: the remainder of F14. Status: fixed.

Found by the model that wrote the merge of histories.

**Symptom.** A cluster has revoked 1,000 keys, and its history forks. A key that was created in the discarded history gets 401
after the merge.

**Cause.** The state forgets the oldest revoked keys. A key that it lacks is then either new or revoked long ago, and a machine
that was off for long holds the second kind as valid. Merging it would undo a revocation, so no absent key is merged.

**Fix.** The state forgets no revoked key, so an absent key is always a new one. States of earlier releases may already have
forgotten some. The table's index of its last removal is now constant, and precedes every later fork. So a valid key is merged if
its row is newer than that index, and an older one, which may have been revoked, is not.

**Rejected.** Still forgetting, and comparing the key's index with that of the oldest retained revocation. Indexes of two histories
are unrelated, so a machine that returns late could restore a revoked key.

**Cost.** About 40 bytes of state for each revoked key. To bound that, a cluster issues at most 50,000 personal keys in its life.

**Tests.** `merge_keeps_new_keys_and_old_revocations_after_a_thousand_revocations`,
`key_that_an_earlier_release_has_removed_is_not_merged_but_a_later_one_is`, `every_revocation_is_kept_and_counts_toward_the_key_limit`.
The last replaces two tests of the order of forgetting.
