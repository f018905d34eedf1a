# Passes of a few rows on eight threads

## Problem

With drafts, machines are busy with passes of 2 to 16 rows. Such a pass should cost its reading or its arithmetic, whichever is longer. We timed each phase of one layer of `synthetic:studio`, and the threads' idle time in it.
All runs are model-run, on eight cores of a shared Zen 5 VM (AVX-512) and of an otherwise idle Zen 3 VM (AVX2). Variants alternated in one process, with equal output bits. Ratios are medians of 11 to 290 pairs.

| Ms before these changes; the limit | Q, K, V and output | Attention | Gate and up | Down | Layer |
| --- | --- | --- | --- | --- | --- |
| Zen 5, 4 rows at 8,000 | 1.6; 1.7 | **1.05**; 0.46 | 5.2; 5.6 | **3.2**; 2.8 | 11.4 |
| Zen 5, 4 rows at 32,000 | 1.7; 1.7 | **4.4**; 2.0 | 5.3; 5.6 | **4.0**; 2.8 | 15.6 |
| Zen 3, 4 rows at 32,000 | 2.4; 2.3 | **9.4**; 5.1 | 7.2; 7.7 | 4.1; 3.8 | 23.6 |

A limit is the longer of a read loop and a multiply loop, each sampled around the case. The read samples are up to 10% too low. The down matrices have half the bytes of gate and up.
Two phases were slow, both because **the cores of a VM differ in speed,** and the fast ones could not help the slow ones.

## The lock of a task

Experts add to the same sums, and a task held the lock of its columns while it computed. A thread that had stolen a slow thread's experts then followed it through the same columns, at its pace.

| Variant | The down phase, Zen 5, 1; 4; 16 rows |
| --- | --- |
| No locks, with wrong results | 1.13; 1.19; 1.16 |
| Tasks of one group; of a whole panel | 1.04; 1.03; 1.04, and 0.93; 0.90; 1.05 |
| Three panels for each thread | 0.91; 0.95; 1.00 |
| **A lock for each group of columns, held only during the addition** | 1.20; 1.16; 1.21 |
| That, with a prefetch of the lock | 1.18; 1.15; 1.12 |
| That, with one panel, so that each thread reads whole experts | 1.14; 1.18; 1.22 |

By itself it gains **4% of a layer of 1 to 16 rows on Zen 5,** and 1 to 3% with 64 to 512 rows. On Zen 3 the phase gains 1.05 to 1.14, which is 2 to 3% of a layer. We had first blamed the rounding of terms, which costs 1 to 4% of the phase.

## Attention of one session's rows

Only a single row was divided by chunks. Two or three rows had one task for each KV head, so none could be stolen, and from four rows on each task of 24 queries read the KV cache again.
Now up to 96 queries share each pass, and the tasks are runs of chunks. Partial results for all chunks would take 25 MB for four rows at 32,000. So a head's first task merges as many leading chunks as the existing 8 MiB require, and only the rest can be stolen.

| Speed of the attention phase | 2 rows at 8,000 | 4 at 4,000 | 4 at 8,000 | 4 at 32,000 | 8 rows | Two sessions |
| --- | --- | --- | --- | --- | --- | --- |
| **By chunks,** Zen 5 | 1.09 | 1.18 | 1.19 | 1.59 | 1.21 | 1.16 |
| **By chunks,** Zen 3 | 1.34 | 1.18 | 1.13 | 1.30 | 1.05 | 1.29 |
| Only tasks of 48 queries instead of 24, Zen 5 | 0.99 | 0.97 | 1.12 | 1.58 | 1.04 | 1.20 |

By itself that is 1 to 4% of a layer at 8,000 positions, and **10% at 32,000.** With 16 rows it gained 1.00 to 1.05 of the phase, and with 32 it lost 5%, so those are still divided by rows.

## Not kept

| Trial, on Zen 3 | Speed of a layer |
| --- | --- |
| Norms and rotations of 2 to 4 rows on several threads | 1.00; the phases themselves halve, from 0.2 ms |
| Attention tasks of one or two chunks | 0.99 to 1.02 |
| Waiting threads prefetch 512 KiB instead of 256 | 1.00 |

## What remains

| Ms for each layer on Zen 3, after these changes; the limit | Q, K, V and output | Attention | Experts | Layer | Sum of the limits |
| --- | --- | --- | --- | --- | --- |
| 1 row at 8,000 | 1.8; 2.0 | 0.57; 0.37 | 2.6; 2.7 | 5.1 | 5.0 |
| 4 rows at 8,000 | 2.3; 2.2 | 2.3; 1.6 | 10.6; 10.9 | 15.6 | 14.6 |
| 4 rows at 32,000 | 2.4; 2.3 | 7.2; 5.1 | 10.9; 11.5 | 21.0 | 18.9 |
| 16 rows at 8,000 | 4.9; 2.1 | 7.6; 4.9 | 30.3; 30.4 | 43.4 | 37.3 |
| 128 rows at 4,000 | 29; 17 | 28; 21 | 57; 46 | 117 | 85 |
| 512 rows at 4,000 | 138; 72 | 132; 93 | 192; 100 | 468 | 265 |
| The same on Zen 5, before | 35; 23 | 41; 30 | 58; 38 | 140 | 92 |

**Experts read at the limit up to 64 rows, but a pass still costs the sum of its phases.** Attention is bound by arithmetic from two rows on, and the experts depend on its result, so the bus idles meanwhile.
Against the longer of all reading and all arithmetic, the Zen 3 layer takes 1.16 times as long with 4 rows at 8,000, 1.36 at 32,000, and 1.32 with 16 rows. Only another pass could use that time, since [the caches are too small](group-speed.md).

**Prefill did not become much faster.** Its matrices reach 52% of the multiply loop on AVX2 and 66% on AVX-512, where the scales of Q8_0 [allow 73 and 79%](kernels-real-size.md). Attention reaches 70 to 75%.
The output head reads its 1 GB at the limit with 1 and 4 rows, and once more for each 12 rows.

The `benchmark` example then ran models that we had not tuned to, once before and once after, on a noisier Zen 3. Cells are percent of the read loop at position 16,000, which vary by about 10 points.

| Before; after | 1 row | 2 | 4 | 8 | 16 | 4 sessions |
| --- | --- | --- | --- | --- | --- | --- |
| `studio` in Q4_K_M | 79; 91 | 64; 71 | 55; 67 | 53; 62 | 52; 53 | 80; 80 |
| `glm` with 64 experts | 73; 74 | 75; 78 | 75; 69 | 70; 73 | 79; 57 | 68; 74 |
| `gpt-oss` | 92; 82 | 68; 89 | 67; 79 | 68; 71 | 72; 65 | 79; 90 |

Both falls at 16 rows come from the read samples: those layers took 28% and 5% less time.

## Beside llama.cpp

`synthetic:studio,layers=3` as a GGUF file, on the Zen 3 VM, one run each. The peer is llama.cpp 0.7.0 with its llamafile kernels, and the better of `-fa 0` and `-fa 1`. With three layers, the head is 44% of a token's bytes.

| Tokens/s | layerpool | llama.cpp | Ratio |
| --- | --- | --- | --- |
| One process of eight threads: decode at the start; at 4,096 | 33.4; 35.8 | 30.4; 27.3 | 1.10; 1.31 |
| Prefill of 512 rows at the start; at 4,096 | 536; 389 | 209; 139 | 2.6; 2.8 |
| `testbed bench`, three hosts of eight cores with 10 Gbit/s, against RPC: one chat | 28.5 | 6.7 | 4.3 |
| Each of six chats | 10.0 | 6.5 | 1.5 |
| A prompt of 2,048 tokens | 697 | 163 | 4.3 |

The hosts share one bus of 100 GB/s. Our eight answers there equal the reference. A step over RPC took 150 ms with one chat and with six, where one process takes 33. We did not find that fixed cost, so the 4.3 for one chat may flatter us.
