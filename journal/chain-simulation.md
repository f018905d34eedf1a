# A chain in virtual time, and the scheduling policy that it selected

## Problem

A run on real-size layers takes minutes on six machines, has a dozen requests, and varies by more than most policies differ.
`simulate-chain` runs the product's planner, `Scheduler` and `JobQueue`s on the benchmark's turns: 1,000 requests on 12 layers take
five seconds of one core. **Every figure here is simulated unless it says measured.**

## The model

A pass has three phases: shared weights, routed experts and attention. Each takes the hypotenuse of its read time and its arithmetic time.

| One studio layer, ms | 1 row | 50 | 136 | 512 |
| --- | --- | --- | --- | --- |
| One thread, measured | 15.5 | 190 | 300 | 900 |
| Calculated from 27 GB/s and 460 GOP/s | 15.6 | 191 | 300 | 898 |

Threads add read rate up to the machine's bandwidth, which foreground and background share. A background pass yields after up to 1 ms, an
idle stage wakes in up to 2 ms, and every pass and hop has 10% noise. Loss, shared airtime, speculation, stored pages and drifting speeds are absent.

| Seed 1, 12 requests, the earlier policy | Tokens/s | Gap p50; p99, ms | First token p50; longest, s | Slowest request, s |
| --- | --- | --- | --- | --- |
| Measured, one run | 3.47 | 213; 370 | 12.4; 81 | 120 |
| Predicted before it, at 350 to 480 GOP/s a thread and without wake-ups | 3.44 | 222; 309 | 8.0; 99 | 136 |
| At that run's 290 GOP/s, with wake-ups | 3.26 | 226; 322 | 8.5; 70 | 126 |

The last row is within 15% except for the median first token, which among 12 requests moves by a fifth on any small change. The stages' busy
times were up to 26 points too low.

**A wrong first version** had no wake-up time, and independent delays for the rows of one batch. Batches then fell apart at every hop, and
"batch whatever waits" gained 5%. With both corrected it loses 35% on `moe`, about as in the measured runs of `batching.md`.

## Fleets

| | Layers | Threads | GB/s in chain order | Earlier policy: tokens/s; first token p50, p95 |
| --- | --- | --- | --- | --- |
| A | 4, 1, 1, 1, 1, 4 | 6, 1, 1, 1, 1, 6 | 95, 22, 27, 35, 30, 60 | 3.38; 6.5, 54 s |
| B, `six-machines.toml` | the same | the same | 95, 27, 22, 33, 26, 80 | 4.03; 6.2, 53 s |
| C | the same | the same | 60, 18, 27, 30, 20, 100 | 3.94; 6.6, 59 s |
| D | the same | 8, 2, 3, 2, 3, 8 | 75, 45, 60, 40, 65, 95 | 5.03; 4.2, 38 s |
| Studio | 96 on its six wired machines | 32 and 6 | nominal, with attention at 0.85 of the matrix rate | 1.10; 22, 249 s |
| Twenty, `twenty-machines.toml` | 96 | 8 | 55 to 95 | 1.27; 11, 66 s |

A to D ran 12 or 24 seeds of 60 requests, and the others 4 seeds of 36. Differences below 1% in the rate or 8% in a first token are noise.
Variants were set by a local patch.

## Each change by itself

A stage is **saturated** while it has had a job for over 90% of the recent time. The table gives the change of tokens/s per session in percent.

| | A | B | C | D | Studio | Twenty | Guards on A to D |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **A saturated stage batches two decode rows** | +4 | +5 | 0 | +5 | 0 | 0 | Decode alone +14% on B |
| **A saturated stage gives prompts more threads** | +4 | +2 | 0 | +2 | 0 | 0 | p95 first token 0 to -41% |
| **Chunk length from a cost model** | +3 | +2 | 0 | +3 | +2 | 0 | p95 first token -4 to -18% |
| **No prompt load in the batch limit** | -2 | +1 | 0 | 0 | 0 | 0 | Beside the first three, removing it gains up to 1% |
| **No tapered chunks** | 0 | 0 | 0 | 0 | 0 | 0 | A lone prefill 2 to 5% shorter |
| Every stage batches two rows | +3 | -7 | -14 | +2 | -17 | -27 | First tokens -30% |
| Every stage batches whatever waits | -11 | -21 | -27 | -14 | -24 | -38 | |
| The head waits for a second row in its stage | +4 | +2 | -1 | +4 | -5 | 0 | Beside the first change, 0 to -2% |
| Prompts get no share of the time | -1 | +3 | +3 | +2 | 0 | +1 | p95 first token +21 to +74% |
| A share of 1 instead of 0.3 | -2 | -8 | -8 | -5 | -8 | -4 | p95 first token -36 to -44% |
| A prompt's last chunk gets a share of 3 | -2 | -6 | -7 | -3 | -9 | -2 | p50 first token -30%, p99 gap +54 to +83% |
| Decode rows take all threads | -6 | -7 | -2 | -6 | -13 | 0 | |
| Four times the window | 0 | 0 | 0 | 0 | 0 | +1 | |
| No limit on overtaking among chunks | 0 | +1 | 0 | 0 | +1 | 0 | |

The bold ones together give +10, +8, +1, +11, +1 and 0%. `DecodeCost` had a separate constant for attention, which changed nothing on `moe` or `dense` and is gone.

Splitting a **short** prompt was a surprise. Four rows read a quarter of the experts and 50 rows nearly all, so many tiny chunks in a pipeline
finish before one chunk that visits each stage in turn. A lone prompt of 50 tokens takes 2.6 s instead of 6.0 on Twenty.

## Trading rate for first tokens

Background prefill had doubled the measured median first token, so a part of the gain was spent. On A at 290 GOP/s and on B:

| Change, beside the bold ones | Tokens/s | p50 first token | p95 |
| --- | --- | --- | --- |
| **Chunks assume a load of at most 0.6 (0.55 chosen) instead of 0.9,** so medium prompts are split | 0 | -16 to -21% | 0 |
| **A chunk's priority counts its own rows,** so a follow-up suspends a long prompt's last chunk | 0 | -7% | 0 |
| **Prompts with at most 256 rows left get a share of 1** (tried on last chunks) | -1.5% | -6% | -3% |
| A share of 2 for them | -3%; Studio and `moe` -5% | -11 to -21% | -2 to -5% |
| **A saturated stage gives prompts a share of 0.7 (0.6 chosen)** | -2.5% | 0 | -6% |
| A share of 1 there | -5% | -2% | -14 to -19% |
| Half a chunk of the window is reserved for new prompts | 0 | -3% | 0 |

## The result

| Against the earlier policy, % | A at 290 GOP/s | B | C | D | Studio | Twenty | `moe` | `dense` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s per session | +3 | +5 | -2 | +8 | 0 | -2 | -3 | 0 |
| p99 gap | +12 | +9 | +10 | +22 | +20 | +37 | +12 | +3 |
| p50 first token | -33 | -29 | -28 | -37 | -22 | +1 | +4 | -18 |
| p95 first token | -14 | -14 | -12 | -41 | -11 | -7 | -1 | +7 |
| Slowest request | -4 | -9 | -7 | -14 | 0 | +3 | -1 | +5 |
| A lone prompt of 50 tokens | -23 | -28 | -23 | -6 | -31 | -58 | -30 | -18 |
| A lone prompt of 4,096 | +2 | -1 | -1 | -7 | -2 | -3 | +7 | 0 |

Scheduling cannot double the main number. Six sessions that only decode, at a short context, reach 5.9 tokens/s on B against 4.2 in chat. On Twenty
even a lone session decodes 1.59, and no chunk length that was tried brought 4,096 tokens below 23 s.

## Designs that were estimated and not built

| Design | Tokens/s |
| --- | --- |
| Prefetching decode weights inside prompt arithmetic (78% of the read rate with 70% of the arithmetic), in place of the time share | On the one-thread stages +2% on B and +5% on C, with p95 first token -14 and -28%. Nothing more on stages with several threads |
| Cuts between attention and experts, as half a layer moved off B's last stage | +1%; moving a whole layer gives +3% |
| The head on A's faster end | **+13%**, more than any policy |
| Only the KV of the model's last layer for prompt rows that are not sampled | 0 to +2% at 12 layers, nothing at 96 |
| Four layers on each of the studio's four large laptops, taken from the desktops | +10% at 40 Mbit/s; -5% at 10 Mbit/s, where a lone prefill takes 1.8 times as long; +16% if wired |

Much more was expected of prefetching. Six sessions on six stages are bound by a token's latency, prompts mostly run in time that would be idle,
and the prefetching slows decode rows by as much as the time share does.
