# A start on a full disk fixed the disk budget at almost zero

Status: fixed. Known as G58.

**Found by** a model-run tester of the operator's tools.

**How it showed.** A node without `--disk` restarted on a full disk, and kept a budget of 48 kB after the space was freed. After `model set` it could not store the
tokenizer, and answered only 503.

**Cause.** The default was computed once.

**Fix.** It is measured every 5 s, and rises when it has grown by an eighth.

**Cost.** One `statvfs` call every 5 s.

**Test.** `node_that_started_on_a_full_disk_uses_the_space_that_is_freed` in crates/layerpool/tests/cluster/disks/default_budget.rs.
