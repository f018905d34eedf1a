# Shard files that were absent at the start were not noticed when they returned

Id: break3-models-3. Status: fixed.

**Found by** a model-run test of the fix for [reconnected drives](returned-shards-forgotten.md).

**How it showed.** The only copies were copied back 5 s after the node had started. A minute later, status still said that no node had them.

**Cause.** Only files that disappeared while the node ran were looked for again. Manifests were read only at the start.

**Fix.** The check of each second lists `shards/` and `manifests/`. An intact manifest is added. A shard file that the index lacks is treated like one that has returned:
it is offered once it passes verification, and is never deleted for failing it. A file whose eviction failed is ignored until a restart, so that it is not verified again and again.

**Cost.** Two directory listings a second, and one `stat` for each file that is not offered.

**Test.** `files_that_were_absent_at_the_start_are_offered_once_they_are_intact` in crates/store/tests/exchange/copies.rs.
