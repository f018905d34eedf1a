# Why `moe` decodes below three quarters of its roofline

## Problem

In one process, `dense` streams its weights at nearly the rate of a plain read. `moe` reaches half to two thirds of it. `engine-decode.md` blamed
about 27 µs of serial steps and barriers in each layer, and proposed that every thread repeat the serial steps on private copies.
This entry measures what such designs can gain.

## Method

Variants alternated token by token in one process, behind temporary switches, on a shared AMD EPYC (Zen 5) VM. A figure is the median
ratio of neighbouring tokens, over 5 s; equal variants differ by about 2%. One row at 900 positions unless stated.

## Where the time goes

| Threads | Share of a plain read by as many threads |
| --- | --- |
| 1 | 70 to 83% |
| 2 | 62 to 73% |
| 4 | 57 to 60% |

One thread has no barrier. In a layer of 160 µs at 64 positions, a plain read of the same bytes takes 134. The query, key, value and output matrices
stream within 4% of that rate. The experts lose 12 µs, because they are eight short streams at addresses that the router has only
just chosen. Attention and the serial steps take 8.

The rest comes from passing data between cores. **A flag takes 250 to 380 ns to pass between the first vCPU of this VM and each of 15 others**, which appear
to lie on different dies. A layer has six phases, and each passes its task, its input, its output and its completion. The cost is
fixed, so it is a quarter of a 4 MB layer on four threads. Two layers of the full-size model, which read 420 MB each, decoded at 89 to 102% of a plain
read on eight threads (90 to 93% with AVX2).

## Designs that were tried

| Change | Speed on 4 threads | On 2 |
| --- | --- | --- |
| **Skip most serial steps** (wrong output): a bound on what repeating them on every thread could gain from them | 1.04, 1.03 | 1.02 |
| No prefetching while waiting, for scale | 0.89, 0.95 | 0.95 |
| A waking worker prefetches the caller's closure | 1.01, 1.02 | 1.00 |
| The router's three tasks go to the workers only | 1.01, 1.00 | 1.00 |
| Prefetch the router before the output matrix | 1.03, 1.05, 1.01, 0.99 | 1.00, 1.00, 0.97 |
| Keep prefetching the next layer through the expert phases | 1.02, 1.02 | 1.00, 0.99 |
| Prefetch into the second-level cache only | 0.98, 1.01 | 1.01 |
| 2 or 32 lines between two polls, instead of 8 | 0.96 to 1.01 | 0.98 to 0.99 |
| Steal half of a queue, and run it forwards | 1.02, 1.01 | 1.02, 1.06 |
| The caller starts with 70% of a share | 0.97, 1.02 | 0.95, 1.00 |
| Tasks of 64 KiB instead of 32 | 0.99, 1.00 | 1.01 |
| Router first, prefetching through the experts and stealing half, together | 1.00, 1.00 | 0.98, 0.99 |

None was kept. The serial steps were a wrong guess: waiting workers already prefetch during them, so removing a microsecond there saves
much less than one.

In a prompt chunk of 120 rows, the row phases take 12% of the time. Prefetching their operands gained 0 to 1%, and attention steps of 128 rows
instead of 64 gained 2.5%, for twice the wait of a decode row.

## Fewer threads on each batch

Two threads are more efficient than four, so a workstation could run two batches at once. The simplest form is two nodes of two cores
on each workstation, which makes eight stages. On the wired studio, beside other programs, in tokens/s per session:

| | One session | Six sessions | Chat |
| --- | --- | --- | --- |
| Six stages | 58, 52 | 32, 35 | 22.7, 23.2 |
| Eight stages | 39, 43 | 31, 37 | 20.4, 22.3 |

The busiest stage fell from 89 to 71%, but every token's trip became longer. Dividing the threads only while two batches wait would keep both
advantages. `batching.md` estimates 3 to 10% for that, and nothing on a full-size model, so it was not built.

## What limits the main number

The event simulation of `batching.md`, with these costs, has both workstations 95% busy at 29.4 tokens/s.

| Simulated change | Tokens/s |
| --- | --- |
| Hops of 0.1 ms instead of 0.3 | 29.7 |
| Batches of two to six decode rows on the workstations only, with or without catching up | 29.6 |
| Four other orders of the stages | 29.2 to 29.5 |
| Chunks of 256 rows | 29.8 |
| Prompts may take as much time from decode rows as those need, instead of 0.3 of it | 27.7, and a median TTFT of 580 ms instead of 730 |
| An eleventh layer on each desktop | 30.8 |

Two decode rows seldom wait at the same layer, so batches do not form. The eleventh layer misses a desktop's budget by 9 MB. Shrinking the
buffers until it fits would help this one model on this one fleet.

## What this does not explain

Against the rebuilt roofline (`benchmark.md`), a `dense` chain reaches only 47 to 62% on Zen 5 and 38 to 41% on Zen 3, although its layers are ten times larger. That
roofline takes each host's best sample, and one host's figure ranged from 36 to 71 GB/s within a minute, so part of the gap may lie in the measurement. It was not traced.
