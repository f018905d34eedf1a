# A damaged header of a hub download became the cluster's model

Id: upgrade-4. Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** One bit of `rope.freq_base` flipped on the cache's disk. At the next start the cluster reloaded, and every node answered with other text.

**Cause.** A download with a valid record was verified again only if its weights had changed. Other metadata counted as an edit, which a pinned commit cannot have.

**Fix.** It is verified again after any change of its hash.

**Cost.** An upgrade that changes a hub model's hash reads its files once.

**Test.** `hub_sources::damaged_header_with_a_valid_record_does_not_become_the_model`.
