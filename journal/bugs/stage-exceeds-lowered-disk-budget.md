# A stage kept its shards beyond a lowered `--disk`, without a warning

Id: a lead of s3-operator. Status: partly fixed: wherever a placement with all slots fits the disk budgets.

**Found by** a model-run test of the operator's commands.

**How it showed.** A stage restarted with `--disk 2MB` and kept its 8 MB of shards for the 60 s observed. Status had no warning and no plan changed, although a spare had every shard.

**Cause.** A [lowered budget](lowered-disk-budget.md) evicts no shard of the node's own stages, and an intact chain is not planned again for its disk use.

**Fix.** A node whose pinned files exceed an explicit `--disk` declares that, and status warns. If the plan is complete and needs no other change, the leader drains that node, provided that
the others can take all of its layers without losing slots. The shards are then evicted like any backup. A full disk and a default budget declare nothing, and so move no layers.

**Rejected.** Declaring the node as draining would also exclude it from repairs and changes of model, for as long as no other placement exists.

**Cost.** A new field in each node's gossip. If the pool needs those layers on the node, or has a forced placement, the node keeps serving above its `--disk`, with the warning.

**A needed node.** The planner counts the shards of a node's present stages as free, and every repair relies on that. So if no drain is possible, the leader plans as if the node had
lowered its memory budget to the layers that its disk holds, and accepts the result only if it fits that disk.

**What remains (J55).** If no placement fits the disks, the node either exceeds `--disk` or the service ends. It keeps the service. No fix is possible: a plan must serve again after a restart without any transfer, also while the source is off (the cases
`quick-restart`, `blackout` and `creator-loss`), so a stage's shards must be on its own disk, and here they exceed its budget. Loading them from a peer into memory would pass the test below only because another node has the source,
and would lose the model with that node. Ending the service would free nothing either, if the files are last copies. `only_possible_stage_keeps_a_lowered_disk_budget` is expected to fail.

**Tests.** `needed_stage_gives_up_the_layers_that_exceed_its_disk_budget` in the simulator was an expected failure. The first fix has
`stage_whose_shards_exceed_a_lowered_disk_budget_is_reported_and_replaced` in crates/layerpool/tests/disks/copies.rs.
