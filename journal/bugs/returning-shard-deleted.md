# A shard file that was being moved back was deleted

Id: break2-workload-1 (a regression). Status: fixed.

**Found by** a model-run test of that day's fixes to model sources, hubs and shards.

**How it showed.** Shard files were moved back from another drive while the node ran. One of 11 was deleted half written, and `mv` then deleted its source: the last copy was lost.

**Cause.** Any file with the name of a missing shard was offered at once. Its first read ended early, which counted as corruption.

**Fix.** A returned file is offered only after it has passed verification, and is never deleted for failing it. It is verified once it has its full length, and again when it is
modified or after 60 s. A file that is too short counts as missing and is not deleted either, which covers a copy that began before the check or before the node's start.

**Cost.** A returned directory is read once before it counts. A truncated file stays on disk until a download replaces it or it is evicted.
See incomplete-shard-outside-budget.md, and preallocated-shard-deleted.md for a file that has its full length and was not seen missing.

**Test.** `file_that_is_being_copied_back_is_neither_offered_nor_deleted` in crates/store/tests/exchange/copies.rs.
