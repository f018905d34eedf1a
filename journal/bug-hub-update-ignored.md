# The documented update of a hub model left the old weights serving

Id: F43, second half. Status: fixed.

**Found by** a model-run test of model sources. After `hub/OWNER/REPO` was deleted from the cache, the node downloaded the new commit, and the
cluster kept answering from the old one.

**Cause.** A changed source was followed only if its weights were unchanged.

**Fix.** If the cluster's model is [an earlier content of this source](bug-reverted-metadata-ignored.md) and the source is on a hub, the node requests
the new content, whose files the hub's checksums have verified. The sessions and the context stay.

**Cost.** Deleting the whole cache, for whatever reason, also updates the model at that node's next start. `@COMMIT` prevents that.

**Test.** `hub_sources::cluster_follows_the_new_commit_once_the_cached_repository_is_deleted`.
