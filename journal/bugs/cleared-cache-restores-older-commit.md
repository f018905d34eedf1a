# A cleared cache rolled the cluster back to an older commit

Id: upgrade-3, connectors-5 (a regression). Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** layerpool's cache was deleted, and the node started before the hub was reachable. The cluster changed for good to the older commit in the Hugging Face cache.

**Cause.** Without the hub, any use pinned the revision to that cache's commit, and the cluster follows verified weights.

**Fix.** Only a command that names the source pins it without the hub. A stored source uses that commit unpinned: it supplies shards if it is the cluster's model, and is
otherwise named in status and not followed. The next start with the hub pins its newest commit.

**Cost.** After such a start, the node must be restarted to read its source again.

**Test.** `hub_sources::cleared_cache_does_not_restore_an_older_commit_without_the_hub`.
