# A lowered `--disk` evicted nothing

Id: F93. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A node that restarted with `--disk 5MB` kept the shards of a former model.

**Cause.** Only a download evicted.

**Fix.** After its start, a node evicts until its shards fit, by the rules of a download: former models first, and a backup
only after a peer has verified its own copy. It waits until it knows the current models and their manifests, since every
shard would otherwise look unneeded. [Shards of its stages](stage-exceeds-lowered-disk-budget.md) and last copies stay, and it tries again every 30 s.

**Cost.** None while the shards fit.

**Tests.** `lowered_disk_budget_evicts_backup_shards` in crates/layerpool/tests/disks/copies.rs, and
`a_lowered_budget_evicts_all_but_pins_and_last_copies` in crates/store/tests/exchange/copies.rs.
