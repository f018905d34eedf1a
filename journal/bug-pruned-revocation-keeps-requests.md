# Beyond 1,000 revoked keys, a revocation did not end open requests

Id: operator-6. Status: fixed.

**Found by** a model that read the code, and confirmed by a model-run test of the operator's commands.

**Symptom.** With 1,000 newer keys revoked, the entry that revoked an old key also removed its record. Nodes that had not heard
the gossip never saw the key as revoked, so its open requests ran on.

**Cause.** Revoked keys were pruned by their time of creation, and the API ended only requests whose key had a revoked record.

**Fix.** Keys are pruned in the order of their revocation, and never by the entry that revokes them. The API also ends a request
whose key no longer has a record, which covers a node that misses many entries.

**Cost.** None.

**Test.** `newest_revocation_is_kept_even_if_its_key_is_the_oldest` in `crates/control/src/access.rs`.
