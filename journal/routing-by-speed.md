# Routing by observed speed

## Problem

In a model-run load test, 24 users held five-turn conversations on 200 nodes, and one stage in four of the 17 chains was limited to about 3 tokens/s.
The fast chains had room for everybody, yet the slow ones took 70% of all request time. There were two causes:

- An idle chain reported no speed, because its average might be stale. It then counted as the fastest, and a chain that is avoided soon becomes idle.
- A conversation stayed on its chain at any speed, until that had twice as many requests as slots.

## Decision

An idle chain keeps reporting its speed for the time of 1,000 of its own decode steps. After that, one request measures it again. A fixed period would
suit either the models of the tests or the real ones. Probing with synthetic requests was not built: it would run all layers on machines that are otherwise idle.

A conversation moves if another chain would finish three times sooner, counting its queue and the prefill. The factor is a guess and was not tuned. It
is below the fivefold slowdown that must be escaped, and leaves a twofold difference, which load alone produces, without effect.

## Result

One run each on four cores, the earlier one with a release build and the later one with an optimized debug build. Every answer equalled the reference.

| | Before | After |
| --- | --- | --- |
| First turns on a slow chain, which only the first change affects | 5 of 51 | 3 of 52 |
| Follow-ups on a slow chain | 21 of 212 | 2 of 226 |
| All turns | 9.9% | 1.8% |
| Their share of request time | 70% | 19% |
| Latency of follow-ups, p95 | 4.9 s | 1.8 s |

Four of the five remaining turns are needed to find the four slow chains. The p95 is still above the 0.3 s of even chains, and that was not traced.
