# A machine whose owner keeps it busy

## Problem

A node yields its cores to its owner (`owner-controls.md`). While a render filled one stage's cores, the whole chain therefore delivered 5% of its
tokens, for as long as the render ran. Status showed nothing, and the planner could not react: a measured speed deliberately ignores slow samples
(`compute-speed.md`), and is not measured while requests run.

## What to measure

| Option | Verdict |
| --- | --- |
| Count slow speed measurements | They need an idle node, and ignoring them is what keeps a start on busy cores from deciding the plan |
| The compute thread's CPU time over its busy time | It also sees a cgroup quota. But once the layers have left, nothing shows whether the owner has finished, so they would return on a timer and leave again |
| A new availability that drains the node | It gives up slots where no machine can take over, although slow service may be better |
| **The share that the throttle would allow, sampled every 5 s** | Known with or without layers. The planner multiplies the node's speed by it, and its usual trial decides |

The first three were only reasoned about.

## When to publish

The planner's trial takes 150 s and compares the current plan's *best* moment, so it is the hysteresis on the way down. The node publishes after 20 s, and
withdraws a young shortage with its first better sample, which ends the trial. A leaky bucket would have kept a two-minute job on record long enough to move the
layers after it had ended.

A shortage that may have moved layers is withdrawn only after ten better minutes. Otherwise an owner who renders, looks and renders again would move them every few minutes.

## Results

`testbed placement --model tiny.gguf busy-owner`: two endless loops on the two cores of one of the chain's machines, under six users.

| The owner's programs | Published after | The new chain served after | Replans | Failed requests |
| --- | --- | --- | --- | --- |
| In the node's session, where its threads get about 1% | 45 s | 442 s | 1 | 0 of 330 |
| In other sessions | 45 s | 329 s | 1 | 0 of 333 |
| In other sessions | 20 s | 286 s | 1 | 0 of 341 |

The case first ran its loops in the node's session, and missed its five minutes there: the old chain's streams need minutes to finish at that
speed. Applications run in other sessions, so the case now does too. It then still missed, and the delay before publishing was cut. The margin is thin: the trial
takes 150 s, the wait for a search up to 30, and the drain as long as the longest running answer.
