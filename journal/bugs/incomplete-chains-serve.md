# After `model set` on a busy cluster, incomplete chains served wrong text

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G1.

**How it showed.** Queued requests made spares form further chains. Within 15 s, `model set` went from 24 layers to 40. The leader committed chains of the new model with 24 layers. Their streams completed with wrong text, status said "Serving", and the chains outlasted a restart.

**Cause.** `DemandSearch` kept its layouts for 15 s, whatever the workload. Nothing compared a chain with its model: `Chain::get_layer_count` gives the head to whichever stage is last.

**Fix.**

- `Planner` discards its cached searches when its workload changes. The slowdown search and the pool report carry their workload too.
- `check_chain` in crates/planner/src/validation.rs compares a chain with a model's profile. The leader runs it on each proposed chain, standby and added model's chain, and checks each drafter and each budget. A new chain needs exactly this release's memory figures.
- Each stage runs it with the profile of the manifest, before it fetches weights.
- The leader takes a stored chain that fails out of service, and every view shows it as broken until then. A stored chain needs only the weights and the cache of its layers. Scratch sizes differ between releases, so a chain that lacks only those still serves until it is replaced.

**Cost.** Each stage builds the model's profile once for each chain. After an upgrade, a cluster whose stored chains are all invalid serves nothing until new ones have loaded. No format changes.

**Tests.** `chains_on_demand_are_searched_again_for_each_workload` and `check_refuses_each_kind_of_invalid_chain` in the planner's scenarios. `stored_incomplete_chain_serves_nothing_and_is_replaced` starts from data directories that aaf55d4e wrote.

**Why no test had found it.** The simulator and both fault campaigns used models of one depth. They now change depth and context beside chains on demand, replicas, a draft model and added models.
With the stale cache planted again and `check_chain` disabled, `every_chain_has_its_own_model_through_random_changes` failed for 5 of 16 seeds, `testbed faults --model-changes` reported 14 violations, and `inject_faults.py --model-changes` 237. Both campaigns named the missing layers and the wrong text.
