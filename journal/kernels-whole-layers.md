# Whole layers of the chat benchmark

## Problem

With drafts the stages are mostly busy, so a layer's time decides the main number. The aim was a faster layer with the same bits.
**On Zen 5 that gave only 2 to 5%.** The large gain was [on Zen 3](kernels-streams.md).

## Where the time goes

Granite 1B in Q5_0, widened six times, with random tokens, on one virtual Zen 5 core beside busy neighbours.

| Rows at position 500 | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ms for each layer | 2.7 | 3.5 | 4.6 | 6.8 | 10.5 | 17.3 | 29 | 55 |

- One row at position 1,500: products 79%, attention 8%, and 7% around the gate and up products. With 48 rows at position 500: 80%, 9% and 6%.
- The one-row kernel reads at 95% of a plain loop. The whole layer reached 74 to 76% of a plain read of the same weights by another process, and 99% of the `benchmark` example's own sample. That difference was not traced.
- On the 20 machines, a trip computed for 240 ms before these changes, and 251 ms with 574afca. The [5 to 26% more](chat-benchmark.md#separate-machines) of earlier runs did not recur.

The kernels are within 10 to 15% of ideal loops in assembly, which ran on zeros from the first-level cache. In GOP/s:

| | Multiply-adds alone | A tile's instructions | The old kernel, Q5_0, 34 rows |
| --- | --- | --- | --- |
| Zen 5, AVX-512 | 850 | 680 | 610 |
| Zen 5, AVX2 | 375 | 271 | 230 to 240 |
| Zen 3 | 335 | 250 | 194, which is 22% below |

## What was kept

Variants alternated, kernels in one process and layers in resident ones. Each pair's outputs were equal.

| Change | Gain by itself |
| --- | --- |
| A gate and up task with few rows has several groups | A layer of one row: 1.02 to 1.03 |
| An input block stores four offset terms instead of two, in 56 bytes | Q5_0 batches: 1.03 to 1.05. Q8_0 with 136 rows of 6,144 columns: 0.97 to 1.00 |
| The first of two parts is scaled before the second starts | Q3_K with 30 rows: 1.04 to 1.05. Q6_K: 0.98 to 1.02 |
| One call for gate and up, which Zen 3 needs, and a prefetch of the task's output blocks | 0.98 to 1.05; the median is 1.00 |

All together at position 1,000, in three runs. Two processes of one program differ by up to 2%.

| | 1 row | 4 | 16 | 48 | The Q3_K_M drafter: 1 row | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| AVX-512 | 1.01 to 1.04 | 1.01 to 1.03 | 1.01 to 1.03 | 0.98 to 1.02 | 1.00 to 1.01 | 0.99 to 1.05 |
| AVX2 | 1.02 to 1.03 | 1.04 to 1.07 | 1.02 to 1.05 | 1.01 to 1.04 | 1.02 to 1.03 | 0.99 to 1.02 |

## What failed

**Winograd's inner product for attention's values** replaces one multiplication by two additions, exactly. In assembly it reached 576 to 624 GOP/s, where the multipliers' peak is 433.
The kernel gained 0.99 to 1.05 with heads of 64 and 128, 1.01 to 1.08 with 512, and lost 3 to 8% for one row. Its weights need a pass of their own, and
the core's other hardware thread probably uses the idle adders. That is 2% of a layer, on AMD's AVX-512 only, for 200 lines. Scores cannot use it: a query's code plus a key's overflows.

| Trial | Speed |
| --- | --- |
| Tasks of 128 KiB or 4 MiB in plain products | 1.00 to 1.03 |
| One more prefetch 32 KiB ahead for each segment, page or group | 0.95 to 1.03 |
| Prefetching each line twice, or into both levels | 0.90 to 0.98 |
| A third of the prefetch instructions from three tiles on, on Zen 5 and Zen 3 | 0.96 to 1.02 |
| On Zen 3: strips, tiles of four rows, or attention in tiles of 24 queries | 0.97 to 1.02 |
| Unpacking first with AVX-512 | Q4_K and Q5_0: 0.80 to 0.94. Q3_K and Q6_K: 1.01 to 1.05 |
| Each row's scaling in a different step, in assembly | 1.06 on Zen 5 with AVX2, 0.99 on Zen 3 |
| Quantizing inputs with one block in each lane | AVX-512: 1.15 for long rows, 0.9 for 11 blocks. AVX2: 0.84 to 0.92 |
| SiLU on four vectors at once, and `memset` for a task's buffers | A layer: within the noise |

Not built: pairing an expert that has many rows with one that has few, so that arithmetic hides the reading. A rough count gives at most 7% of a layer, with 16 to 32 rows.
