# One worker without I/O for every model

## Problem

A node had three ways to load a model: a `Worker` for the default model, a second one for the added models, and `draft_worker.rs`. Their state was the position in an `async` function, so no seeded test could run them. The control simulator had a mock of 218 lines instead. The mock loaded no drafter, retried a full disk in every tick, and never checked a path. Groups and experts on disk both change how a stage loads, and would have changed all four.

Memory had two rules of preemption. Chains read each other's reports, and the ledger revoked the drafter's reservation.

## Design

`control/src/worker.rs` has one table of tasks: this node's chains of every deployment, and its drafter, which is described as a chain of one stage. `WorkerCore` takes views, the machine's conditions and events, and returns effects. Loading is reported for each shard, and `Start` is an effect of its own, so a stage that serves before its last shard needs one other condition there.

One rule remains: a task holds no memory while a task that outranks it lacks no more than the outranked tasks are assigned. An active chain outranks a draining one of its deployment, and that a pending one. Every chain outranks the drafter.

The router is one object with a table for each deployment. A request's binding names its deployment, where it had a flag for "added".

## Options

| Question | Option | Result |
| --- | --- | --- |
| Who decides whether a task fits | The core, from the plan's figures | Rejected. The ledger frees memory when the last thread drops it, and also serves the speed measurement, so there would be two accounts |
| | The ledger, which reports the missing bytes | Chosen |
| When a task yields | Whenever a higher one waits, as chains did | Rejected. A pending chain can wait 30 minutes for a drain, and would stop the drafter of the draining streams for nothing |
| | If the loaded lower tasks have the missing bytes | Rejected on paper. Chains share shards, so the sum is an upper bound. A task that yields in vain no longer counts, loads again, and yields again |
| | If the assigned lower tasks have them, loaded or not | Chosen. The result cannot flip because of the preemption itself |
| Chains of different deployments | The node preempts by priority | Rejected. The leader drains the lower chain with a deadline, and a node that preempts would end its streams at once |
| Routes | One table for all deployments | Rejected. Two deployments can have one model, and a stream must stay within its plan |

## What failed

- The first version reported `WaitingForMemory` between the release of a preempted task and the next reservation. The leader drains a serving chain for that report. A unit test found it; the simulator did not, because its releases take no time.
- One drafter scenario failed, because no simulated machine had the draft model's files. The mock had never fetched them. The selection now gives them to the command's machine.

## Result

The golden traces are unchanged, and the other 337 tests of `control` passed without a change, although a full disk now delays the next attempt by 10 s, as in a node. The simulator also runs the drafter's timeouts and the check of a fetch's paths.

The code did not shrink. The three workers had 712 lines, and the core and its driver have about 1,190. The mock's 218 lines became 374 of models for the disk, the ledger and the ring. What was gained is one path, and that tests run it.

Still outside the simulator: the ledger itself, slow releases, a hung compute thread, and inherited shards.
