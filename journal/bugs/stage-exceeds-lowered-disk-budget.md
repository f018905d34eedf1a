# A stage kept its shards beyond a lowered `--disk`, without a warning

Id: a lead of s3-operator. Status: fixed if other machines can take all of its layers.

**Found by** a model-run test of the operator's commands.

**How it showed.** A stage restarted with `--disk 2MB` and kept its 8 MB of shards for the 60 s observed. Status had no warning and no plan changed, although a spare had every shard.

**Cause.** A [lowered budget](lowered-disk-budget.md) evicts no shard of the node's own stages, and an intact chain is not planned again for its disk use.

**Fix.** A node whose pinned files exceed an explicit `--disk` declares that, and status warns. If the plan is complete and needs no other change, the leader drains that node, provided that
the others can take all of its layers without losing slots. The shards are then evicted like any backup. A full disk and a default budget declare nothing, and so move no layers.

**Rejected.** Declaring the node as draining would also exclude it from repairs and changes of model, for as long as no other placement exists.

**Cost.** A new field in each node's gossip. If the pool needs the node, even for fewer layers, or has a forced placement, the node keeps serving above its `--disk`, with the warning.

**What remains.** If no placement fits the budgets, the node must either exceed `--disk` or stop the service, and it keeps serving. If one fits in which the node has
fewer layers, it is not found, because the planner counts the shards of a node's present stages as free. That was not attempted: every repair relies on the same rule.

**Tests.** `needed_stage_gives_up_the_layers_that_exceed_its_disk_budget` in the simulator is expected to fail. The fix has
`stage_whose_shards_exceed_a_lowered_disk_budget_is_reported_and_replaced` in crates/layerpool/tests/disks/copies.rs.
