# Shard files that returned exceeded the disk budget

Id: break2-workload (a minor note). Status: fixed.

**Found by** a model-run test of that day's fixes to model sources, hubs and shards.

**How it showed.** `shards/` vanished during a change of model and returned. The disk then held 3.0 models with a `--disk` of 2.4.

**Cause.** Missing files count for nothing, so downloads reused their space, and the budget was enforced without a download only at the start. A file that was evicted while it was
absent left the index, and was not counted again until a restart.

**Fix.** The node evicts whenever its shards exceed the budget, in the usual order and never a last copy of a current model. An eviction that finds no file remembers it, complete or
partial, and counts it again if it returns. The budget of the pages is updated after a shard has returned.

**Cost.** The budget is exceeded from the return until the files are verified and evicted. One sum over the index a second, and one `stat` a second for each file that was evicted while absent.
A listing of the directory has since replaced the record of evicted files (shards-absent-at-start.md).

**Test.** `files_that_return_after_their_space_was_reused_are_evicted` in crates/store/tests/exchange/copies.rs.
