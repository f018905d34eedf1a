# A restart on a full disk deleted a tenth of the second copies

Status: fixed.

**Found by** a model-run tester of the operator's tools, as a lead.

**How it showed.** Each such restart of a node without `--disk` evicted shards. Another tester saw it drop an added model's chain, whose shards no longer fitted.

**Cause.** The default budget is 90% of the free space plus what the node holds, so without free space it was below what the node held.

**Fix.** It is at least the size of the stored shards. That alone still dropped the added model, since the leader counts metadata by an upper bound, so 256 bytes are added.

**Test.** `restart_on_a_full_disk_deletes_no_second_copy` and `added_model_serves_again_after_a_restart_on_a_full_disk` in crates/layerpool/tests/cluster/disks/default_budget.rs.
