# An added model's chain was removed with its streams when its shards no longer fitted the disk

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** `model set` on a tight `--disk` ended the added model's streams with "a stage was lost". So did touching or deleting the file from which it served beyond `--disk`.

**Cause.** A chain whose shards did not fit was removed in any phase, whereas a lack of memory drains it.

**Fix.** A loaded chain keeps serving from memory. It drains once a chain of the default model has to load on one of its machines, and a draining chain of an added model pins no shard, so it delays no fetch.

**Cost.** A stage that restarts during that drain may have to fetch its shards again.

**Test.** `stream_outlasts_a_lack_of_disk_space_for_its_shards` in the simulator.
