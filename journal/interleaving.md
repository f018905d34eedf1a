# Prompt arithmetic inside a decode row's memory stalls (not adopted)

## Problem

On a stage with one thread, decode rows wait for memory for 60% of the time, and prompts multiply for most of the rest. Doing both at once
was the largest gain left on paper. A C loop had kept 78% of its read rate beside 70% of its arithmetic ([background-prefill.md](background-prefill.md)).
With those rates the [simulation](chain-simulation.md) gave 4 to 5% more tokens and a p95 first token 30 to 40% sooner, or about 16% at equal first tokens.

## The design

Commit c03b4ea has it, and the next commit removes it. Each thread ran a background task as a coroutine. Before a decode product read a group of
weights (209 KB), it resumed that task, whose matrix and attention kernels prefetched a few of the group's cache lines in each step, and suspended it after
the tile that had requested them all. The product then read the group from the second-level cache.

## Measurements

A real layer, a chunk of 400 rows, and decode rows at 8,000 positions without a pause. Each cell is the decode rate plus the prompt rate, as fractions of each alone,
so **taking turns gives 1**. Ranges cover four Zen 5 VMs for one thread and two for six, with four alternating rounds each.

| | Chunk at position 0 | At 12,000 |
| --- | --- | --- |
| One thread, 4 lines a step | 0.99 to 1.04 | 1.00 to 1.08 |
| 6 lines | 0.88 to 1.00 | 0.96 to 1.11 |
| 8 lines | 0.87 to 1.03 | 0.80 to 1.03 |
| 8 lines, and none from the decode kernel | 0.98 to 1.06 | 0.94 to 1.10 |
| 12 lines, the same | 0.95 to 1.09 | 0.90 to 1.05 |
| Six threads that all interleave | 0.95 to 1.01 | 1.04 to 1.13 |
| Six threads, of which three or four decode (the product) | 1.03 to 1.09 | 1.07 to 1.12 |

## Why

Time stamps showed two costs that the C loop did not have. A prefetched layer still took 6 to 9 ms of the usual 16, where we had assumed 4.
And with ten lines a step the prompt's kernel fell to about half of its speed. Its own inputs stream from the outer caches, so it probably competes with the prefetches for the core's miss buffers;
the C loop's operands were in the first-level cache. The hints T0, T1 and NTA made no difference.

## Smaller gains that were simulated and not built

| Design | 12 layers on six machines | Why not |
| --- | --- | --- |
| Half the head's bytes, by a 4-bit first pass or by a second machine | +5% | The head is 15% of a token's bytes at 12 layers and 2% at 96 |
| Only the KV of the last layer for rows that are not sampled | +1% | Nothing at 96 layers |

A first pass cannot be exact either. By Cauchy-Schwarz the low four bits can move a logit by 6.5 standard deviations, so a bound excludes no token.
