# An eviction on a hung disk froze the node

Id: s3-operator-1. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A stage's `--disk` was full of former models, its disk hung, and `model set` made it evict. Its API, gossip and stage stopped until the disk returned, so
requests to the old chain failed and the cluster replanned.

**Cause.** The file was deleted while the store's index was locked. Async tasks lock the index each second, and blocked both threads of the runtime. The deletion of a corrupt
file and the check for missing files used the disk under that lock too.

**Fix.** No system call runs under the lock. A file leaves the index first and is deleted afterwards; meanwhile its shard is neither downloaded nor offered again. An upload also
opens its file on a blocking thread.

**Cost.** A file that is being deleted no longer counts against the budget, as before for the time in which its blocks were freed.

**Test.** `deletion_on_a_stalled_disk_does_not_block_the_index` in crates/store/tests/exchange/copies.rs, which needs root.
