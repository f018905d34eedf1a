# Drafts at full size

## Problem

Without drafts, six chats on 21 machines got 2.15 tokens/s each (measured), 20% of the pooled roofline, and left the machines idle for two thirds of the time. The goal was half of the roofline.
No run had used drafts at that size: random weights have no drafter, and no real model of that size was at hand. All runs below are model-run.

## Two benchmarks

| | Widened Granite | Replay |
| --- | --- | --- |
| Model | Granite 3.1 1B, generated with the matrices, KV and activations of `synthetic:studio`. Added terms cancel instead of being zero, which a group's exchanges would pack to nothing | `synthetic:studio` |
| Drafter | Granite with 1.25 times coarser weights | One real-size layer and the head are computed. Their token is replaced by the recorded one, or a wrong one where Granite's drafter was wrong, with that drafter's confidence |
| What it flatters | It activates 25% of its experts, so chunks and batches are cheaper | The drafter is no real model, and a request that was not recorded gets no drafts |

The lower of the two counts. [testbed.md](../docs/testbed.md#drafts) has the commands. Granite's drafter matched 73.5% of 3,757 tokens; 38% of them had a confidence above 0.95, and matched in 98%.
Two of the 20 recorded answers looped until their limit, and had half of all words. They were left out. On answers of 40 tokens, the acceptance was 68.8%.

## Measured

Six chats and 18 requests on 21 or 22 shared Zen 4 VMs, one run each. **The goal is missed: about a third of the roofline instead of half.**

| | Build | Tokens/s | Of the roofline, % | First token p50; p95, s | Stages busy, % | Of that: accepted; dropped works, % |
| --- | --- | --- | --- | --- | --- | --- |
| `synthetic:studio` without a drafter | 9e9df80f | 0.89 | | 10.2; 112 | 35 | |
| The same with **the replay** | d246150f | 1.59 | 35 | 11.9; 141 | 64 | 36; 12 |
| Widened Granite with its drafter | 9e9df80f | 1.31 | 34 | 8.0; 113 | 62 | 35; 7 |

The replay's 18 answers equal those without drafts. 9e9df80f has the reserve and the larger shortlist below, and d246150f all changes. Granite's first stage was slow and 94% busy until it was replaced.
The simulation gives 1.86 to 1.90 for such machines at constant speeds. On Zen 5 its gain falls from 1.86 to 1.52 with `--drift 10`; the measured one is 1.79. With drafts the slowest stage sets the rate, so moving layers
off a slow one is the largest remaining gain: [observed-speed.md](observed-speed.md). The counters' queueing, 856 ms a token, includes the speculative works' waits for idle time, and is no token's delay.

**The studio's 14 hosts on one memory bus** (`testbed chat`, factor 4, `--history-tokens 6000`, eight requests, 708e5c54) got 1.42 and 1.48 tokens/s with the Q3_K_M drafter, and 1.39 and 1.52 without: **1.02 and 0.98.**
A third pair lost its run without a drafter to a timeout, and had 1.39 with it. The p99 gap was 1.17 and 1.33 times as long. Every answer equalled the reference. The simulation's 1.16 is for six stages in both cases.
Here the planner took 11 stages without the drafter and 14 with it, whose trips computed 11 to 18% longer and spent 32 ms more on links. So a drafter still gains nothing there, and can lose a little.
The planner of [busiest-stage.md](busiest-stage.md) also took 13 stages, and stays unmerged. Untried: accepting a placement for drafts only if it is nearly as fast without them.

## Each change by itself

**These figures are simulated,** over four to six seeds of 18 requests at an acceptance of 0.74, with `--draft synthetic:studio,layers=1`. Differences below 1% are noise.
"Zen 5" is `fleets/full-size.toml` with 21 machines, 145 GB/s, 3,300 and 1,900 GOP/s and `delay_ms = 0.5`. Without drafts and before [slow-stages.md](slow-stages.md), it gives 2.25 tokens/s
and a step of 318 + 57 + 34 ms, where the machines gave 2.15 and 322 + 68 + 33.

| Zen 5, six chats | Tokens/s | First token p50; p95, s | Stages busy, % |
| --- | --- | --- | --- |
| No drafts | 2.44 | 4.1; 49 | 38 |
| Drafts, before | 4.12 | 4.7; 51 | 74 |
| **Drafts have rows of their own in the window** | 4.29 | 4.8; 54 | 75 |
| And overtake chunks from a probability of 0.7, instead of 0.9 | 4.43 | 5.5; 58 | 77 |
| **From 0.5** | 4.51 | 5.7; 61 | 78 |
| From 0.3; from 0.1 | 4.53; 4.49 | 6.1, 6.7; 67, 72 | 79; 80 |
| From 0.3, and prompts get no share | 4.70 | 7.6; 75 | 82 |

- **A long prompt stopped all drafts.** They could use only the rows that chunks left of one stage's buffer, and a long prompt left none. That hid every other policy: with it, the threshold of 0.5 gained 1.7%.
  An eighth of a batch is now reserved. Twice or four times that gains nothing.
- **The planner considered only 18 machines** for a model that fits four. Widened Granite got six layers on some stages, and left two machines idle: 4.35 tokens/s against 4.75 on 20 stages. With drafts it now considers 32.
- **Drafts no longer join a chunk's pass** ([loaded-chains.md](loaded-chains.md)). Beside the lower threshold, that gained 0.4%.

| Other cases, tokens/s | No drafts | Before | Reserve | And overtaking from 0.4 to 0.6 |
| --- | --- | --- | --- | --- |
| Zen 5, three chats | | 5.41 | 5.56 | 5.74 to 5.84 |
| Twelve | | 2.66 | 2.83 | 2.96 to 3.01 |
| Forty, at a context of 4,096 | 1.02 | | 1.11 | 1.11 |
| `full-size.toml` with 21 machines, six | | 1.74 | 1.81 | 1.86 to 1.90 |
| Widened Granite on 18 Zen 5 stages | | 4.43 | 4.65 | 4.79 to 4.85 |
| The studio, six | 0.97 | 0.98 | 1.00 | 1.00 |
| Twenty hosts on one memory bus | 0.209 | | 0.236 | 0.233, and first tokens 15 to 20% later |

### A saturated chain

The studio has no idle time, so only a draft inside a work gains: it shares the reads of attention's weights and of the KV. Such rows had been priced out, since long works doubled the p99 gap. They are now limited instead.

| Tokens/s; p99 gap, s | The studio | The studio with Granite on one bus | Forty chats on Zen 5 |
| --- | --- | --- | --- |
| No drafts | 0.966; 1.35 | 0.255; 4.1 | 1.015; 0.74 |
| Before | 0.999; 1.34 | 0.270; 4.5 | 1.114; 0.82 |
| **One draft in a work** | 1.072; 1.87 | 0.295; 5.3 | 1.129; 0.87 |
| Two | 1.068; 2.08 | 0.301; 5.6 | 1.128; 0.96 |
| Up to eleven | 1.052; 2.57 | 0.302; 5.6 | 1.115; 1.24 |

The gap is the price: a step takes longer, and delivers two tokens. Chains with idle time are unaffected.

### Groups

A member waited through a short exchange, so that the next row would not delay the first. With queued drafts that left it idle. It now computes them. Links have 10 Gbit/s and `delay_ms = 0.05` here.

| Tokens/s | 20 stages | 10 groups of two | 5 groups of four |
| --- | --- | --- | --- |
| Six chats, no drafts | 2.32 | 2.87 | 3.68 |
| With drafts: before; **after** | 4.50 | 4.35; **4.76** | 5.15; **5.29** |
| One chat, no drafts | 2.46 | 3.17 | 4.31 |
| With drafts: before; **after** | 6.98 | 7.99; **7.85** | 9.71; **10.1** |

## What changed nothing, or lost

| Change, on Zen 5 | Tokens/s |
| --- | --- |
| A stage batches queued drafts: when three or four wait; only pairs of one session; beside a chunk | -1%; 0; -2% |
| The same on a slow stage only, with `--drift 10` | +1%, and a p99 gap 15 to 26% longer |
| Less probable works are issued (`DISPLACEMENT_FACTOR` 0.3 to 0.45) | 0 to +1%; +4% with `--drift 10`; -2% with forty chats or on one bus |
| Chunks twice as long; of at least 32 rows | -4%; +1%, and the median first token a third later |
| The drafter's prompts precede or follow more of its drafts | 0 |
| The stages with four layers come first, where rejected works load most | +1% |
| The drafter shares a machine with a stage | 0 to -3% |

## What stands in the way

A rejection costs a whole trip, so a session gets at most 3.85 tokens in a trip at this acceptance, and it gets 3.7. At 4.5 tokens/s a stage spends 41% of its time on rows that are kept, 10% on rejected ones and 26% on prompts.
Half of the roofline would take 92% of every stage, and more of the first ones. But a trip stays short only while stages have idle time, and the load is uneven: during a long prompt they have none.
Six chats without any prompt, at short contexts, reach 7.3 tokens/s, and the goal needs about that after the first token.

Rows that share a pass would cost a third less, but they part again at the next stage and lengthen the first one's trip by 60%. A second branch adds rows of a probability near 0.2, which are the least useful
already. What remains is a shorter trip, as groups give on links far below 1 ms, or a better drafter.
