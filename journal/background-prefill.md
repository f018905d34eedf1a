# Prompts in the background

## The problem

On 12 real layers, chat reached 37 to 45% of the pooled roofline. A token spent 100 to 160 ms queueing, behind steps of up to a third of a
chunk's layer, and decode rows kept six threads although three saturate the memory. The goal was twice the rate. **We reached 1.15 to 1.3 times.**

## What the hardware allows

A C loop on the benchmark's Zen 5 VMs, in GB/s:

| | |
| --- | --- |
| One thread, on seven machines | 18 to 36. Two or four streams and other prefetch hints changed nothing beyond noise |
| 1, 2, 3, 4, 6, 8 threads on the quietest | 30, 58, 85, 109, 88, 99 |
| One thread that prefetches from inside dot products, then reads from cache | about 78% of its read rate, with 70% of its arithmetic |

Six sessions on six stages are bound by one token's latency. Computation and links alone took 135 to 200 ms, which allows 5.0 to 7.3 tokens/s with no queueing and
instant prompts. That is 1.9 to 2.4 times the old rate, so twice the rate needs prompts that cost almost nothing. We had read the gap to the roofline as headroom for scheduling, and most of it is not.

## Designs

| Design | Verdict |
| --- | --- |
| Prompt rows wait at each expert for a decode row that streams it | Calculated: five rows ride free, but a 50-row prompt needs about 70 decode passes for each layer, or 25 s for 12 layers instead of 4 |
| Prompt tiles prefetch the decode row's weights | [Simulated](chain-simulation.md): +2 to 5%, on one-thread stages only. It slows decode rows as much as it speeds prompts |
| A second pool at a lower OS priority | Not portable, and both must stay below the owner's programs |
| Each layer as an explicit state machine | Every architecture's code would have to be cut at each phase |
| **A prompt's layer is a coroutine on the same pool** | Layer code is unchanged. Decode rows preempt it between tasks of about 1 ms, and it continues on the threads that they do not need |

The number of decode threads is found while serving, by comparing neighbouring counts on every fifth layer. It depends on the tensor type, the context and
the neighbours on the host, so a measurement at start-up would be wrong.

## Measurements

`real-chat`, 12 requests, tokens/s per session, with the median and the longest first token in seconds. Each column is its own six machines, and each cell one run.

| | Seed 1 | Seed 2 | Seed 3 | Seed 1, 8 and 2 threads | AVX2 | Q4_K_M | DeepSeek |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4ac58ba | 2.90; 5.6, 55 | 2.50; 5.8, 64 | 2.25; 8.0, 96 | 3.89; 4.9, 39 | 2.26; 13, 69 | 4.13; 3.9, 52 | 1.29; 12, 118 |
| Background prompts, chunks up to 512, 8-bit attention (not checked against the reference) | 3.47; 12, 81 | | | | | | |
| With the simulation's policy (15af76b) | | 3.38; 5.7, 82 | 2.97; 7.0, 119 | 4.54; 4.5, 38 | 2.40; 18, 130 | 5.57; 5.0, 77 | 2.16; 13, 141 |
| **Prompts get as much time as decode rows** (c14b218) | | 3.28; 5.5, 67 | 2.76; 6.3, 95 | 4.49; 4.4, 37 | 2.30; 17, 117 | 4.78; 3.9, 77 | 2.02; 13, 119 |

The last three cells of the third row had chunks of at most 256 rows, because an upgraded cluster then kept its old profile.

By themselves, in simulation: sharing threads gains 2 to 13%, batching at a saturated stage up to 5%, and chunk lengths up to 3%. Six histories were prefilled 1.2 to 1.3 times as fast,
by [8-bit attention](attention-precision.md) and longer chunks together. On AVX2, where attention gains little, they were 8% slower, and chat gained nothing: the stages are bound by arithmetic.

**The time share is a real trade.** A share of 1 instead of 0.3 to 0.6 costs 1 to 7% of the rate (14% in the Q4_K_M run), and brings the longest first token of the headline runs back to
about the old one. We chose it because people notice that wait. It also costs on `moe`, whose queueing grew from 5 to 8 ms with no earlier first token.
A share that follows the chunk's length would probably avoid that, and was not tried.

## Twenty stages

The whole model, six requests, one run each:

| | Tokens/s | Median first token, s |
| --- | --- | --- |
| 4ac58ba | 1.25 | 10.2 |
| The first background policy (not checked against the reference) | 1.40 | 9.8 |
| The policy tuned on six stages (c14b218) | 1.25 | 20.7 |
| Prompts leave one chunk of the window free (3ae3425) | 1.18 | 23.9 |
| **A share of slots per stage, at least 0.3, and chunks of 64 rows or more beside other sessions** (5811a0e) | 1.40 | 16.9 |

We guessed that a document's chunks filled the window and so delayed short prompts. **That was wrong:** reserving room gained nothing. With more stages than
sessions, prompts have idle time anyway, so the smaller share restored the rate. The median first token is still later than it was, and its cause is not isolated.
The six-machine runs above were not repeated after these two commits.

## What would come next

1. Balance. In most runs the machine with the output head was 90% busy, and the least busy one 55%. In simulation, moving the head to the faster machine gains 13%, more than any policy.
2. Fewer bytes or hops for each token: several machines on one layer where round trips are short, and drafts from a model's own prediction layers.
3. The laptops: +10% in simulation at 40 Mbit/s.
