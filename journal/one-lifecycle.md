# One lifecycle for every model

## Problem

The default model, added models and the draft model each had their own code in the coordinator, and five files computed a node's memory. Fixes in one
[broke another](bugs/standby-awaits-added-model.md). A model-run tester found two faults that follow from this: a draft model took an added model's memory for good, and a takeover ended an added model's stream.

## Options

| Option | Outcome |
| --- | --- |
| Flat tables, with a deployment in each chain's status | Not built. About 100 loops over the chains would each need a filter, and a forgotten one compiles |
| **Each deployment has its own tables, and the lifecycle gets one deployment** | Chosen. The existing code runs unchanged on added models, and cannot see another model's chains. Deltas still carry single rows |
| The full planner for added models | Not built. It has no case for an embedding model's zero layers, and would spread a small model over the default model's machines for speed |
| **A first fit that returns the planner's `Decision`** | Chosen. Grace, budget checks, standbys and commits are then shared |
| Stored reservations | Not built. They follow from the chains, so a stored copy would be one more invariant. The leader derives them in each step |
| Epochs for each deployment | Not built. `system_fingerprint` would no longer name one plan. One counter serves all, so a model's epochs have gaps |

Chain ids were kept by hashing a stage's new fields only where they differ from their defaults. Otherwise statuses, standby sets, drafters and lease files would all have needed new keys.
Format 5 has named fields, so the migration decodes a record twice: once into the current types, and once into the tables that moved. Added fields then need no change to it.

## What was deleted

| Before | After |
| --- | --- |
| Phases, failures and exclusions of added models | The default model's code, with exclusions kept by deployment |
| Five computations of free memory or disk | `reservations.rs` |
| Four ways to activate a standby outside a repair, three of them in the planner's thread | `standby.rs`, within the step |
| A draining chain became active again in order to get a repair | The same selector |
| Two fallbacks for an outage, and two filters for drains that keep all slots | One of each |
| Transitions spread over seven functions that changed the state | `reconcile_chain` decides, and `apply_transition` asserts and applies |

A standby that `standby.rs` activates is checked against the budgets in gossip, without the round of budget checks that a planned chain has. A node that has just lowered its budget refuses it.
A superseded chain that a node has refused now waits 10 s for a standby even if its plan lists none, where it waited 2 s.

**The goal of 5,000 lines was missed.** The coordinator had 6,113 lines and 73 timers, and has about 5,900 and 72. Six files with about 1,000 lines were deleted, but their replacements, standbys for added models and the avoidance of preemption took most of that back.
The wrong guess was that the three lifecycles made up the size. Most of it is the default model's rules, each of which a scenario requires. These mechanisms are the next candidates, and each costs a documented promise:

| Mechanism | Lines, estimated | What its deletion would cost |
| --- | --- | --- |
| The round of budget checks, with its preconditions | 280 | A plan could exceed a budget that was lowered within the last gossip round |
| Checks of paths, and the blame of hops | 360 | A failed path would be repaired by trial |
| Moving the served model out of a draining standby's memory | 130 | More streams of a replaced model would fail with a stage |
| A repair before a planned change | 150 | An outage would last for that change's transfer |
| `Outgoing` and reactivation | 100 | A change would block requests until the longest stream has ended |

A later reading of the whole coordinator found one redundant condition, and one timer [whose deletion passed every test and lost a stream in a longer run](group-faults.md#what-they-found). The goal is still missed.

## Changes of the golden traces

Of 23 traces, 15 are unchanged.

| Trace | Change | Reason |
| --- | --- | --- |
| Two with a loss during a drain | The standby is pending after one commit, instead of three | The chain no longer becomes active first |
| All six with an added model | Epochs 2 and 3, instead of 1,000,000,002 | One counter |
| An added model is replaced | The new chain is committed one entry after the drain begins | It passes the budget check |
| An added model loses its machine | The stream moves, instead of failing | It has a standby |
| A standby takes an added model's machine | The default model leaves machine 3 to the added model's standby, and both streams move | It avoids other models' chains, and else their standbys |
| A pause beside a draft model | The added model keeps its machine, and gets it back | Drafters have the lowest priority |

With seeds 1,000 to 1,299, thirteen randomized scenarios of commands and faults failed the same two seeds before and after: 1,216 of a pause beside a change of context, and 1,092 of a freeze during a drain.

## What a random test found

`streams_of_all_models_outlast_the_loss_of_any_machine` runs three models on five machines. It first failed 28 of 100 seeds, and none of 500 after these two changes, which were not measured separately:

- A broken chain and its repair were reserved together wherever both fitted the machine. So a takeover preempted an added model beside which its new chain alone had room.
- Two added models both took the fastest machine, so one takeover preempted both.

On eight machines with little spare memory, streams of added models still failed. The default model's standby and theirs need the same remainder there, and priority decides.

## Real processes

A cluster of four nodes of wire version 12, with two added models, a removed one and a key, was upgraded by `layerpool upgrade`. It kept its members, voters, plan hash, chain ids and key, and all 154 files of shards.

Each case ran once before and once after its fix, on four cores of their own, with development builds.

| Case | Before | Cause | After |
| --- | --- | --- | --- |
| `short-power-loss` | Failed: a smaller standby took over 0.15 s after the return | The restarted process accepts connections before it reports. Its stage then counted as silent instead of exited, which cut the wait from 6 s to 2 s | Resumed within 1.06 s |
| `repeated-lids` | 9.13 s | The standby served after 3.8 s, but its page copies were 16 to 34 MB behind, against 1 to 4 MB in the first takeover. A backup copied its whole backlog of ended conversations before it listed new pages | 6.31 s |
| `throttled-stage` | Passed, named after 12.2 s | The earlier failure was not reproduced | Unchanged |

The first guess for `short-power-loss` was that a restart outlasted the 6 s. The first for `repeated-lids` was a query that waited 3 s for the frozen machine.

Five voters that slept 14 s apart lost their quorum, since a smaller voter set waited 30 s. Three working voters survive a loss that five with two failures do not, so that change no longer waits.
