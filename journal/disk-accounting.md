# One disk accounting, and plans that cannot loop

## Problems, each reproduced

- `--disk 10M` with a local model file never served. The planner knew that the file costs nothing, and the node's own
  check did not.
- `model set` filled the history of 64 plans within 30 s. Neither side counted the old model's shards. The node refused,
  was excluded, and was readmitted in the same step because its old chain was healthy.
- A full disk read as "the pool's memory is 145 MB short", since an excluded node looked absent.
- A truncated model file read as "No chain is complete", since sources were checked only while a chain was pending.

## Decisions

The planner computes the budget that a change needs on each node (`planner/src/disk.rs`), and the node compares that figure
with its own budget. Only shards that are both assigned and present count as pinned; otherwise the repair of a refused
chain would keep the layers that did not fit.

A change of model that does not fit is refused. Deleting the old model first would end service for as long as the new one
loads, with no way back. A user who wants that sets a tiny model in between, as the message says.

A write that finds the disk full lowers the declared budget to what the disk holds, until there is room again. Cached
pages and backup copies then give way as under any budget. Declaring the free space at all times was rejected, because every
change is gossiped to every member.

Pages get what shards leave. The store shrinks them before it writes, so the planner need not know of them.

Backoff is by the node at fault. By layout, noise would evade it; by all nodes of the chain, it would delay a repair that
leaves the faulty node out. A node that refuses for 600 simulated seconds now costs at most 12 plans.

## A former model's shards crowded out conversations

Pages get what shards leave of `--disk`, and a former model's shards left only for a download. With `--disk 700MB` and a change from
`synthetic:tiny` to SmolLM2-135M, a model-run test got 256 to 320 cached tokens of 2,277 after a restart.

| Option | Verdict |
| --- | --- |
| Delete them when the old chains end | A return to the former model would transfer all of it, even on an empty disk |
| Give pages that space, and evict once the sum exceeds `--disk` | The budget is exceeded between two checks |
| Let the page store request an eviction | Its writer would wait for the deletion of a 4 GB file |
| Evict while they take more than is free | Chosen |

The free space then halves at most, and reaches zero only when they are gone. The check runs each second, so pages are lost only if they
fill that space faster. `shards_of_a_former_model_yield_to_a_growing_cache` checks the rule.

## Failing backup copies

A copy that could not be stored was logged every 10 s and absent from status. It is now one of the node's storage facts, so every
member's status shows it, and it is logged when it appears.
