# An upgrade without the hub could adopt an older commit's metadata

Id: break2-workload-2 (a cost of its fix). Status: fixed.

**Found by** a model-run test of that day's fixes to model sources, which warned that equal weights do not prove an equal commit.

**How it showed.** layerpool's cache was cleared, and the first start after an upgrade could not reach the hub. The Hugging Face cache had an older commit with the same weights and
another chat template or tokenizer. The node pinned that commit, and the cluster changed to its metadata without a warning, so answers could differ.

**Cause.** `pin_earlier_source` pinned the cached commit if it had the weights of the cluster's model. An upgrade can change the hash of the same files, so another commit looked like the same one.

**Failed attempt.** Refusing every changed hash of an unpinned source stopped service after ordinary upgrades without a hub (offline-upgrade-stops-service.md).

**Fix.** The commit is pinned only with evidence that the earlier release served it. Either layerpool's cache has that release's verification records of this commit and no newer
ones of another, or the metadata, encoded as c50e309 did, gives the hash of the cluster's model. Otherwise status warns that the cache has another commit, and the cluster keeps its model.
4ac58ba did not read the Hugging Face cache and always stored a pin.

**Cost.** A single machine has no copy of the former metadata, so it serves nothing until it restarts with the hub reachable or `model set` names the source. That also happens
to the right commit if the cache was cleared, the hub is unreachable, and the old hash cannot be derived: a model of 4ac58ba with values that it did not read, or a safetensors
model whose tokenizer or configuration is now read differently.

**Tests.** `hub_sources::upgrade_with_a_cleared_cache_does_not_pin_an_older_commit_with_the_same_weights`, `hub_sources::upgrade_without_the_hub_follows_the_new_hash_of_an_unpinned_source`,
and `former_hash_is_that_of_the_previous_release` in crates/model. Real upgrades from c50e309 without a hub kept serving, with the cache kept and with it cleared.
