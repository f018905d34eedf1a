# The documented update of a hub model left the old weights serving

Id: F43, second half. Status: fixed.

**Found by** a model-run test of model sources. After `hub/OWNER/REPO` was deleted from the cache, the node downloaded the new commit, and the
cluster kept answering from the old one.

**Cause.** A changed source was followed only if its weights were unchanged.

**Fix.** If the cluster's model is [an earlier content of this source](reverted-metadata-ignored.md) and the source is on a hub, the node requests
the new content, whose files the hub's checksums have verified. The sessions and the context stay.

A model-run test of this fix (models-1) found a regression: a damaged download with an outdated record, or from a mirror without checksums, became
the cluster's model. Other weights are now followed only if this start has downloaded each file or compared it with its checksum. If a record was
trusted instead, the node deletes the records and opens the source again, which replaces damaged files. Without a checksum, status names the source.

**Cost.** A restart between the download of an update and its commit verifies the files again; without checksums it needs `model set`. Deleting the whole cache, for whatever reason, also updates the model at that node's next start. `@COMMIT` prevents that.

**Tests.** `hub_sources::cluster_follows_the_new_commit_once_the_cached_repository_is_deleted` and
`damaged_download_with_a_valid_record_does_not_become_the_model`; `model_is_verified_only_by_a_download_or_a_checksum` in crates/model.
