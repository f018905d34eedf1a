# Speed that is observed while serving

## Problem

A stage that became five times slower, with no other program visible, left its chain a third of its speed, with no warning or replan in 300 s. A [busy owner](busy-owner.md) was replaced after
210 to 244 s, and the running answers stayed on the slow chain. Speeds were measured only on idle nodes, and the owner's share of the cores was a guess at one cause.

## What to measure

Each stage divides the cost model's time for the batches that it ran by their wall time, including its pauses for the owner. The model knows each batch's rows and positions, so long contexts, prompts and
drafts change both sides. The output head, sampling and page copies are left out of both.

| Percentage of the planned speed, in samples of 2 s under six chats | |
| --- | --- |
| Three stages with a core each | 49 to 103, mostly 75 to 90 |
| One of them stopped for 40 ms in every 50 | 14 to 19 |
| The studio's six stages on one shared core: desktops | 7 to 43, mostly 17 to 30 |
| The same: workstations | 7 to 36, mostly 12 to 20 |

| Rule | Outcome |
| --- | --- |
| A threshold on that percentage, which each node gossips | Not built. By the table it names every stage on a shared core, and idle spares then look five times faster. An error of the cost model for a new architecture would do the same |
| A comparison with the node's own past | Not built. A second user on shared hardware looks like a slowdown, and a machine that is slow from its first token is missed |
| The ring carries the best percentage to each stage | Not built. It adds bytes to every frame, and the control simulator could not test it |
| **Reports carry it, and the leader compares each node with the median of the others** | Chosen. The only node of a pool is compared with its own best |

The price is that a slowdown of all stages at once is not seen. If their owners cause it, the share of the cores still starts the usual trial of 150 s. That share also remains the only estimate for a machine without
work: without it, a busy spare would look free. So the old guess no longer decides when a serving stage is replaced, but it could not be deleted.

## When to act

Evidence grows with the time for which a node is slow, and shrinks three times as fast while it is not. Status names the node at 9 s, and plans use its speed at 42 s. No trial follows, so the gain must be 25%.

A node without layers shows no speed, and a thermal limit disappears on an idle machine, so no probe can show a recovery. The speed is kept for 15 minutes, and twice as long after each repetition.

The first version took the fastest standby. In the simulator that was one from a later plan than the running answer, which then kept the slow chain alive. Only standbys that every stream's plan lists count now.
A standby with fewer slots would be undone by the next restoration, so a needed machine instead gets fewer layers, once the earlier answers have ended.

## A failure on the running cluster

The first run of `throttled-stage` named the stage after 14 s and never replaced it. Two guesses were wrong: that single fast samples kept erasing the evidence, and that a model within the processor's cache
stayed above the absolute threshold. Both can happen, so the rule now uses the average and the node's usual speed, but a trace showed neither. The spare had measured its access link against the
throttled node, and reported a round trip of 12 ms, so its standby was predicted to gain too little. The leader now measures the standbys' own hops when it finds no replacement.
The case's next run passed before that fix, so only a planner test shows its effect.

## Results

Three equal machines with a core each, of which any two hold the model, under six chats. One run each; all checked answers equalled the reference.

| | Named at 19 s | Tokens/s before, slow, after | The new chain served after | Longest gap of any stream |
| --- | --- | --- | --- | --- |
| Stopped for 40 ms in every 50 | Yes, at 21% | 118, 44, 109 | 45 s | 0.53 s |
| A busy loop on its core | Yes | 119, 35, 105 | 46 s | 0.59 s |

`testbed cases throttled-stage`, one run: named after 15.5 s, replaced after 49.5 s with gaps of up to 1.1 s, and 96% of the earlier speed.
`busy-stage-owner`: 14.7 s, 48.5 s, 1.2 s and 115%.
`testbed placement noise`, on two cores: no replan in 15 minutes, and none of 542 requests failed.

## Taking only some layers off a slow stage

At full size without a spare, the others have room for four of a slow stage's five layers, so nothing moves. `simulate-chain` showed 21% to gain at 40% of the speed, and about 50% with drafts.
We tried a repair with that node's budget lowered to 30, 50 or 70% of its layers, on `fleets/full-size.toml` without a drafter:

| Its speed | Predicted gain with 1; 2; 3 layers kept |
| --- | --- |
| 40% | 1.09; 1.08; 1.06 |
| 30% | 1.18; 1.15; 1.12 |
| 20% | 1.44; 1.38; 1.28 |

It was not kept. The cost model sees less than half of the simulated gain. The repairs shifted the cuts of the stages in between, so the useful ones moved more layers than a replacement may. And none fitted beside the serving chain,
so each would have waited for the running answers. It needs second stages on the machines that have room, in a chain that the plan lists beforehand.
