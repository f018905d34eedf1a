# A first start without the hub pinned no commit

Id: F43. Status: fixed.

**Found by** a model-run test of model sources.

**How it showed.** The first start served the Hugging Face cache. After a later restart the cluster took the hub's newer
commit unasked, or served nothing.

**Cause.** The snapshot's file list was used without being stored.

**Fix.** Once the snapshot has proved to hold a model, its commit is stored as `REVISION.commit`. Later starts ask the hub
for the list of that commit, and use the snapshot if they get none. Storing the snapshot's list itself was rejected: it has
no checksums and may lack files.

The other half of this bug, an update that left the old weights serving, is the node's choice of workload and has its own
entry.

**Cost.** Until the hub has answered once, each start tries it once more.

**Tests.** `first_use_without_the_hub_pins_the_commit` in crates/model/src/tests/local_files.rs.
