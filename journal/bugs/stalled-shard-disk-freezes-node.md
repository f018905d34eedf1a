# A stalled shard disk froze the whole node

Status: fixed.

**Found by** a model-run tester.

**How it showed.** At the second plan after the stall, the node's API, gossip and loaded chain stopped.

**Cause.** `fetch_metadata` opened the shard on one of the runtime's two threads.

**Fix.** It opens it on a blocking thread.

**Cost.** None.

**Test.** `disks::retained_models::stalled_shard_disk_stops_no_loaded_chain`.
