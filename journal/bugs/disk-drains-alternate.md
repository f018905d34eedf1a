# Two machines over their `--disk` passed the same layers back and forth

Id: s3-break-final, replicas (a regression) and its suspicion 4. Status: fixed.

Found by a model-run test of [the fix for a lowered `--disk`](stage-exceeds-lowered-disk-budget.md).

**Symptom.** Two machines of a cluster with replica chains restarted with a `--disk` below their shards. They took the same layers in turn, in 17 plans
within a minute, until one had evicted its shards. None of 1,298 requests failed. Also, if the pool could spare only one of two such stages of a chain, neither moved.

**Cause.** The planner ignores the disk budget of a node that has every shard, since that is usually the model's source. A drained replica has them too
until it evicts them, and no longer declares an excess, so it was the cheapest successor. And all such stages were drained together or not at all.

**Fix.** Such a drain commits only if each node that gains a shard has the disk budget for its new stages, so it creates no further excess. A source needs no budget,
unless the drained node is a source too: both may have stored shards from before. If the stages cannot move together, each is tried alone, for 30 s in turn.

**Cost.** While the planner prefers a node that has every shard and too small a budget, the drain waits for that node's eviction, which is tried every 30 s.
While several stages cannot move, each decision has one more search.

**Tests.** In the simulator, `layers_do_not_alternate_between_two_machines_that_exceed_their_disk_budgets` (31 plans in a minute without the fix),
`source_takes_the_layers_of_a_stage_that_exceeds_its_disk_budget_without_needing_disk_space` and `one_of_two_stages_that_exceed_their_disk_budgets_moves_to_the_only_spare`.
