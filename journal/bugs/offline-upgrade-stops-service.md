# An upgrade without the hub stopped service

Id: break2-workload-2 (a regression). Status: fixed.

**Found by** a model-run test of that day's fixes to model sources, hubs and shards.

**How it showed.** The previous release served `hf:OWNER/REPO` from the Hugging Face cache without a hub. After an upgrade that changed the model's hash, one node waited for ever,
and two nodes kept the former tokenization. The warning claimed that the cache had another commit.

**Cause.** That release stored no pin without the hub, and a changed hash of an unpinned source is not followed, since the cache may have been cleared.

**Fix.** The first start with settings that record no hash of the source pins the Hugging Face cache's commit, if it has the weights of the cluster's model. The source is then
followed like any other. The warning for the other cases names `model set`.

**Cost.** If layerpool's cache is cleared during that very upgrade, the hub is unreachable, and the Hugging Face cache has an older commit with the same weights, its metadata was used.
offline-upgrade-adopts-older-metadata.md has since made the condition stricter.

**Test.** `hub_sources::upgrade_without_the_hub_follows_the_new_hash_of_an_unpinned_source`.
