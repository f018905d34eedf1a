# An upgrade undid a confirmed `model set`

Id: operator-2. Status: fixed.

**Found by** a model-run test of the operator's commands. Another machine had set a file with the same weights and corrected metadata. After the
upgrade, or a restore without `shards/`, the creator's superseded file served again.

**Cause.** Any source whose manifest was new to the store replaced any model with equal weights.

**Fix.** The cluster follows a source only if its model is [an earlier hash of that source](reverted-metadata-ignored.md). Earlier releases
recorded none, so the first start infers it. A source's own metadata is never stored as a shard, and that of another machine's model is. The
source counts as the cluster's if the store lacks that shard, or knows no other model with these weights.

**Cost.** The inference can say no wrongly: if the store has two such models, and the node once fetched its own model's metadata because its
file was missing. The cluster then keeps the old metadata until `model set SOURCE`.

**Test.** `model_changes::superseded_source_of_an_earlier_release_does_not_return_when_its_hash_changes`.
