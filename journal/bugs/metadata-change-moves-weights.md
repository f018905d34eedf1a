# A change of metadata moved the weights, or stopped the cluster

Id: F64. Status: fixed.

**Found by** model-run tests of the upgrade and of model sources.

**How it showed.** After an upgrade that reads one more setting, or a corrected chat template, a cluster with tight disks
waited for good ("disks are short while they hold the old model too"). With ample disks it transferred up to twice the model.
A member with its own copy fetched all its layers.

**Cause.** Shard files are named by content, but a source was registered for one model hash, which covers the metadata.
The leader charged the same files once for each hash, and saw no holdings of the new hash on a node that lacked its manifest.

**Fix.** The store finds a source by the shard's hash, so it supplies every model with those weights. A node that has both
manifests announces the two models as equivalent, in the same record as its holdings, so the leader never sees the new
model's source without that. The leader then counts each node's weight shards, and the old chain's pins, for both.

That alone still moved up to a quarter of the weights, because a new search follows the noise in the measurements. The
planner now keeps the layouts of an equivalent model's chains while they fit, also if slots are missing. A member's copy is
matched by its weights alone, so it stays in use after that member restarts.

Having every node fetch the new manifest first was rejected: the leader plans before gossip brings their holdings.

**Cost.** One more field in gossip. The layers are still loaded again from disk, since the header decides their layout.

**Tests.** `model_changes::edit_of_the_metadata_is_followed_while_slots_are_missing`,
`changed_metadata_keeps_the_placement` in the planner's scenarios,
`changed_metadata_needs_no_transfer_and_no_further_disk_space` in crates/layerpool/tests/disks/copies.rs, and
`a_source_supplies_every_model_that_has_its_weights` in crates/store/tests/exchange/copies.rs.
