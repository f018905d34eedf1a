# One objective for every change of plan

## Problem

Wi-Fi was a special case in first plans, repairs, restorations, backups and the hop cost, and waiting rules were spread over the planner and the coordinator.
Most of them stood for one fact: a laptop may leave, and that costs a reload and the cache. **Every figure here is predicted unless it says measured.**

## The objective

`objective.rs` gives a plan's expected tokens over four hours, or over two minutes for a repair, which only has to end the outage.

| Term | Value |
| --- | --- |
| Speed | All slots in use for two thirds of the time, and one session for the rest, on observed traffic |
| Transfers | Nothing is delivered meanwhile, or the old chain's tokens if it still serves |
| Reloads | New layers at 500 MB/s, and their cached pages over the link unless the node was their backup |
| Departures | Each costs 35 s, the stage's reload, and half a mean answer. A wired node has 0.05 in four hours and a wireless one 1, plus the square of its penalty |

The third, the disk's rate and the two priors are judgments. The link's kind now enters only as that prior and in the estimates of its rates.
The wait before a repair or a restoration is one formula: half the work that it discards, plus a tenth of its transfers.

## What was tried

| Variant | Result |
| --- | --- |
| A first trial: full load only, and every change recomputes all contexts | It passed 37 of 38 scenarios. It overcharged real-size changes, since pages outlive a plan |
| The penalty as a rate of departures | On paper it reproduces the search's 10% for each unit at 1/100. At real size one restart would cost a member over half of its value, and so its layers |
| The penalty as a count | A machine that fails 48 times in four hours has a penalty of at most 8. Its square is about right at both ends |
| No lone session | On the studio with half its cores, `moe` and 24 sessions, it takes a laptop for +2.5% at full load and -33% alone. [Measured](cost-model.md#laptops-for-24-sessions), such a trade was a loss |
| A lone session for half of the time | On 6 of 395 random fleets it gave up over 2% of the main number, and on one 24% |
| **For a third** | See [the runs](placement-runs.md) |
| Replanning on expected tokens alone | Not built. The lone session and a long transfer would dilute a lasting gain of 30% below the margin. The margins against noise stay on throughput, and 2% must remain in tokens |

The scenario that failed the first trial required a laptop with a gain of 11.8% for a lone session to stay out. That was the old rule itself, and the objective charges this laptop about 4%.
Its replacement pins the limit from both sides: the same laptop is used with its shards on disk and not without, and a faster one is used until it has failed twice.

**A flap.** The first version added four laptops to the real-size studio, and dropped them three seconds later. The planner does not see a replaced chain, so it took two hours of
transfers for an outage. A pending chain now says whether its predecessor serves.

## The real-size studio

Its first plan stays on cables, since it loads in five minutes and the laptops need two hours. Nodes that take over 20 minutes to fill count as new afterwards, and need 8% instead of 20%.

| The large laptops' measured rate, of which hops get half | Gain at full load | Gain that repays the costs | Laptops join |
| --- | --- | --- | --- |
| 10 to 60 Mbit/s | less than the costs | | No |
| 80 | 12.3% | 11.3% | No |
| 120 | 14.1% | 11.4%; 10.7% once they hold backups | Yes, while the wired chain serves |

[The simulation's](chain-simulation.md) +10% at 40 Mbit/s has no loss, no shared airtime and no departures. Four laptops' departures alone cost about 6%, and they gain a lone session little.

## What it did not do

It is not less code: the planner and the coordinator grew by about 110 lines, since the special cases were short and the objective counts more.
The hop cost still halves a wireless rate, which is a property of the link. The search's inner loop keeps its additive surcharges, and the number of replicas follows from throughput.
Concurrency is a prior, because observing it changes what nodes gossip. A penalty fades within 20 minutes, so nobody learns that one laptop never leaves.
