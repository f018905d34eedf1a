# Where prompts get time

## Problem

A waiting decode row gave a background chunk as much time as it took itself, at every stage ([background-prefill.md](background-prefill.md)). A smaller share
gained 8% in tokens and delayed first tokens by a quarter. `moe` had become 4 to 15% slower, and on twenty machines the median first token had risen from 10 to 17 s.

## The share

[Simulated](chain-simulation.md) on six machines, 8 seeds of 48 requests:

| Share | Tokens/s | First token p50; p95, s | p99 gap, ms |
| --- | --- | --- | --- |
| 1 everywhere (before) | 4.16 | 4.3; 33 | 269 |
| 0.5; 0.15; 0 | 4.41; 4.53; 4.59 | 4.8 to 5.2; 44 to 48 | 205 to 214 |
| 0.2 for each waiting prompt | 4.50 | 5.0; 41 | 206 |
| 0.1, and 1 for a prompt's last chunk | 4.47 | 4.7; 42 | 239 |
| 0.1, and 1 where two chunks queue; three | 4.45; 4.52 | 4.9; 41 and 39 | 244; 228 |
| **0.1, and 2 where three queue** | 4.46 | 5.0; 36 | 291 |

A long prompt moves at the pace of its slowest stage. Time taken anywhere else delays decode rows and only lengthens the queue there. A short prompt waits at every stage,
so it gets **0.5**, which costs 0.5% and brings the median 2% sooner.

We first shipped a share of 1 for queued chunks (4f2b9b2), expecting kernels 1.4 times as fast to repay the first tokens. They [gained 1.05](kernels-real-size.md) and [1.2](attention-long-context.md).
Measured on five sets of six machines, in tokens/s and the longest first token:

| | Seed 7 | Seed 8, more threads | AVX2 | Q4_K_M | DeepSeek |
| --- | --- | --- | --- | --- | --- |
| A share of 1 (46a95a4) | 4.14; 48 s | 4.69; 49 s | 3.05; 132 s | 5.91; 71 s | 2.46; 112 s |
| **2, and shorter chunks** (1f8cbc2) | 3.91; 42 s | 4.67; 41 s | 2.93; 103 s | 5.43; 69 s | 2.40; 100 s |

On the real studio's six-thread stages, a share of 2 in elapsed time cost 3% and raised the p99 gap by a third. Shares therefore count thread time.

## The late median on twenty machines

The simulation reproduced it once it ran the measured seed: 15.3 s. Averages over longer runs had hidden it. The run starts five short prompts and a document together.

| Change, over 12 seeds of that start | Median, s |
| --- | --- |
| Before | 12.4 |
| A third workspace; three times as much overtaking | 12.4; 12.3 |
| **A chunk joins a batch only if its prompt is about as short** | 11.6 |
| **Longer chunks beside other prompts** | 11.0. On six stages it delayed the median by a tenth, so it counts only stages that the sessions leave idle |
| Both, with chunks from 16 rows | 10.4, but **still 15.1 measured** |
| **All chunks of a short prompt may use the window's reserve** | 9.5 |

The last was most of the cause. The times of single requests fell into two groups, one trip around the chain apart. The reserve admitted only a prompt's first chunk, so the second waited for the document's
first to return. That is why reserving room had seemed useless, and why a reserve of two or three chunks gained nothing either.

**The measured median is still 14.7 s.** The five short prompts took 7, 8, 15, 15 and 19 s: the reserve of 512 rows holds two of them, and the others wait for the trip. A second chunk of reserve
would cost a lone prompt of 4,096 tokens 5% in simulation, and a larger window costs memory. Neither is built. Over 18 requests the simulated median fell from 11.1 to 8.7 s.

## Measured with variants that alternated every 3 s

| Six machines, 12 layers | A token, ms |
| --- | --- |
| Decode alone: as shipped; threads spin for 500 ms; they also never yield | 135; 131; 130 (the last without datagrams) |
| Every hop on TCP; every hop as datagrams | 132; 144 |
| Chat: decode threads as found by trials; all 6; 5; 4 | 140; 145; 151; 155 |

Hops of 340 to 560 Mbit/s with a round trip of 2 ms had counted as Wi-Fi, and now keep TCP unless they lose packets.
The 6 to 10 ms of "wake-ups" in each token did not respond to spinning. They were waits behind the previous step, booked wrongly; real wake-ups take 0.2 ms.

## What limits the rate now

Chat is [1.24 to 1.58 times](../docs/performance.md) as fast as at 4ac58ba, against a goal of 2. Each line removes one cost in simulation:

| Six machines | Tokens/s |
| --- | --- |
| No time for wake-ups; a tenth of the links' delay | +1%; +3% |
| No output head | +6% |
| Matrix products 1.4 times as fast; attention | +4%; +4% |
| All arithmetic 100 times as fast | +28% |

So no scheduler or kernel reaches twice the rate: the rest is the time to read a token's weights one stage after another, and the busiest stage is already 90% busy.
[Overlapping the two](interleaving.md) failed as well. What remains is fewer reads for each token, by drafts from a model's own prediction layers, and several machines on one layer where round trips are far below 2 ms.

## What it caught besides

A run after a change of the kernels restored its histories in 3 s, from pages of the earlier kernels: the result bits had changed, and the numerics version had not. Page keys now also
depend on the self-test's hashes. That run's answers, and those of the tuning runs in the last table, were not compared with the reference.
