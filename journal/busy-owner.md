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

## Long steps

The throttle's pause was capped at 1 s, so a real-size step of 390 ms took 28% of a busy machine instead of 6%. Removing the cap
alone would block the compute thread's commands for 6 s, and keep it asleep after the owner had finished. The pause is now
taken in slices of 250 ms, each with a new sample. A sample that includes the step sees the owner at half of the core and
allows 40%, so those ticks are discarded.

A simulated core gives 5.8 to 6.2% for steps of 1 ms to 3 s. With steps of 390 ms beside a busy loop, on a core that other jobs
used too, three alternating runs gave 15.2, 10.5 and 20.8% before, and 8.5, 6.4 and 6.6% after. An earlier attempt with the loop in
another session was discarded: it gave 0.9 to 47% before and 2.2 to 99% after, for a cause that was not found.
