# An upgrade without the hub can adopt an older commit's metadata

Id: break2-workload-2 (a cost of its fix). Status: open.

**Found by** a model-run test of that day's fixes to model sources, which warned that equal weights do not prove an equal commit.

**How it shows.** layerpool's cache is cleared, and the first start after an upgrade cannot reach the hub. The Hugging Face cache has an older commit with the same weights and
another chat template or tokenizer. The node pins that commit, and the cluster changes to its metadata without a warning, so answers can differ.

**Cause.** `pin_earlier_source` pins the cached commit if it has the weights of the cluster's model. Earlier releases recorded the commit only in the cache that was cleared,
and an upgrade can change the hash of the same files. So another commit looks like the same one.

**Attempt.** Refusing every changed hash of an unpinned source prevents this, but stopped service after ordinary upgrades without a hub (bug-offline-upgrade-stops-service.md).
Computing the hash as each earlier release did would tell the cases apart, and was not attempted.

**Repair.** Delete `hub/OWNER/REPO` in layerpool's cache, and restart the node with the hub reachable.

**Test.** `hub_sources::upgrade_with_a_cleared_cache_does_not_pin_an_older_commit_with_the_same_weights` is expected to fail.
