# Crowds and overload

## Problem

A chain ran eight sessions for each slot, however little of the cache they used, and counted a shared page once for each of them. Its queue was bounded by count alone: at three times
the capacity, clients that gave up got 0 to 1% of it. The two aims conflict. A crowd of 192 should run at once, for large batches, and a flood must not, since every stream would become too slow.

## Design

| Question | Answer | Instead of |
| --- | --- | --- |
| How many sessions fit? | Distinct pages, and 96 rows for each group | A constant |
| When do more than eight for each slot run? | Once the number of requests has not grown for as long as it had grown | Always: a flood then starts, and no started stream can be refused. One more for each completion: a crowd waits for three answers |
| What is "in time"? | Learned from cancellations. Above 30% of the outcomes, the chain holds 60% of the requests beside which one was cancelled | A fixed delay: an answer takes 2 s on one model and 300 s on another. Refusing at a standing queue: that fails scripts that would wait. Newest first: it refuses nothing at once |
| Which cancellations count? | Those after eight decode steps, at most one between two arrivals, and none that a stop string can explain | All: an interrupted script, or a batch with stop strings, would cause refusals |
| Who is refused? | The newcomer, unless another user has two requests more | The newest |

The alternatives were judged on paper.

## Results

Measured on three one-core hosts with `synthetic:moe,layers=18`, one run each. Some answers of each run were compared with the reference, and were equal.

| | caa3220e, from earlier runs | Now |
| --- | --- | --- |
| Goodput at three times the capacity, which is measured with 12 requests in flight | 0 to 1% | 120%. In the second half, 197 completed, 265 were refused and none was cancelled |
| Samples of one prompt of 20,000 tokens that decode at once, of 24 | 9 | 24 |

Measured with 192 chats on two real-size layers and two threads each, one run each: **173 tokens/s against 107** for caa3220e, which also refused 800 requests. The last stage, with the head, could multiply for about
290 tokens/s at its measured rate, so that is 60% of its limit, and about 40% of both stages' together.

| Simulated goodput, two seeds | Timeout, in latencies at the capacity | Without these changes | With |
| --- | --- | --- | --- |
| 3 times the capacity | 3 | 0, 0% | 111, 108% |
| | 7 | 5, 3% | 124, 120% |
| | 20 | | 133, 131% |
| 1.3 times | 3 | 124, 78% | 124, 83% |
| | 7 | 126, 129% | 125, 128% |

Simulated on three real-size layers, 192 chats with prompts give 44.6 tokens/s instead of 36.4, or 61% of the busiest stage's arithmetic.

## Prompts that join large batches

A batch of 32 decode rows reads 87% of the experts, and a background chunk then read them all again. A chunk that fits now joins such a batch, as in a dense model. A batch could also have only 68 rows, so 192 sessions
on two stages formed three. Simulated with `--short-chats` on the fast machines of `twenty-machines.toml`, two or three seeds, in tokens/s and the first token's p50 and p95 in s:

| | 192 chats, two stages of one layer | Four stages of three layers | 96 chats, `synthetic:moe` on two stages |
| --- | --- | --- | --- |
| Before | 515; 0.64, 2.7 | 193; 2.4, 3.4 | 3,357 |
| Chunks join from 16 decode rows | 588; 0.39, 2.9 | 192; 1.9, 4.1 | 4,215 |
| Batches of up to 136 rows, but no more than an even division among the stages needs | 575; 0.67, 1.3 | 178; 2.8, 5.3 | 3,343 |
| **Both, from 32 rows, with any batch up to 64** | 646; 0.47, 1.0 | 191; 1.8, 3.5 | 4,254 |

Beside the 192 chats on four stages, the last of six pastes ends after 58 s instead of 122. Goodput under `--overload 300` is unchanged.

| Not chosen | Result |
| --- | --- |
| Joining from 16 rows; from 4 | 64 chats on four stages lose 4%; 192 on twenty stages lose 34%, since a chunk makes a small batch several times as long |
| Joining whenever the batch limit is large, even if few rows wait | The same with 192 chats, and 6% less with 64 |
| Batches of up to 136 rows without regard to the stages | 169 on four stages |
| The oldest row waits for rows further behind, the more of them queue | From -8% to +4%, also in groups |

With four stages a batch has 48 rows, and its reads take twice as long as its arithmetic. We calculate about 220 tokens/s for perfect batches there, or 46% of the arithmetic limit. 60% needs about 100 sessions for each stage or group.

Measured with 192 chats on two real-size layers and four threads each, in one model-run of 50 s for each build: 216 tokens/s and 452 prompt rows/s before this section, and 263 and 348 after it. caa3220e gave 111, with 188 prompt rows/s.
The median first token took 17.9 s and 0.9 s. The runs were too short to leave their start behind, and all rows together did not rise, so **they do not confirm the simulated gain**. The layers' products took about 30% of the nodes' measured rate.
Their answers were not checked. With 120 chats on `synthetic:moe` and a prototype of the same rules, 31 of 31 compared answers equalled the reference.

## What is left

- The first clients of an overload still time out: 115 of 1,111 in the measured run. Requests that are queued when the limit first appears get their error late.
- Clients that never cancel are limited only by the queue's capacity. `Retry-After` is always 2 s.
- In a group, chunks do not join decode batches.
- A request starts only if its whole prompt fits beside the distinct pages in use, even if most of it is shared.
- Models with session state or a prediction layer keep their earlier limits, since their plans charge memory for each session.
