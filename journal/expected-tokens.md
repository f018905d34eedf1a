# One objective for every change of plan (not adopted)

## Problem

Wi-Fi is a special case in first plans, repairs, restorations, backups and the hop cost, and waiting rules are spread over the planner and the coordinator.
Most of them stand for one fact: a laptop may leave, and that costs a reload and the cache.

## The trial

A plan's value was its score times four hours, discounted by three times: its transfers; recomputing every slot's mean context if layers move; and, for each stage, the expected
departures times the resulting outage. A wireless node was assumed to leave once in four hours and a wired one 0.05 times, plus its penalty. That value replaced the
15% that a first plan requires for Wi-Fi, the payback of improvements, and the test for wireless nodes with which repairs and restorations compare slot counts.

37 of the 38 planner scenarios passed unchanged. In the other, a laptop that gains a predicted 11.8% must stay out, and the objective charged it only 8.0%.

## Why it was not adopted

The 15% does not only stand for departures. It also covers the error of a wireless prediction, the p99 gap and a lone session's speed ([cost-model.md](cost-model.md#laptops-for-24-sessions)),
and tokens at full load contain none of them. Assuming two departures would probably pass, but would fit a guess to a test.

A next attempt needs each node's observed departures, and the observed concurrency in the traffic. The trial did not reach the backups or the coordinator's waits,
and was not run in the 24-hour noise simulation or the control simulator.
