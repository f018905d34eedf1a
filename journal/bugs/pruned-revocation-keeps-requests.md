# Beyond 1,000 revoked keys, a revocation did not end open requests

Id: operator-6. Status: fixed.

**Found by** a model that read the code, and confirmed by a model-run test of the operator's commands.

**Symptom.** With 1,000 newer keys revoked, the entry that revoked an old key also removed its record. Nodes that had not heard
the gossip never saw the key as revoked, so its open requests ran on.

**Cause.** Revoked keys were pruned by their time of creation, and the API ended only requests whose key had a revoked record.

**Fix.** At first, keys were removed in the order of their revocation. Now [none is removed](merge-beyond-revoked-key-limit.md).
The API also ends a request whose key no longer has a record.

**Cost.** See there.

**Test.** `every_revocation_is_kept_and_counts_toward_the_key_limit`.
