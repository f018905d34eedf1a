# Sums of terms that any group computes with equal bits

## The problem

Several machines compute one layer by dividing its heads and hidden units, and then add their results. A floating-point sum depends on its order, so the
text would depend on the group's size and shares, and no stored page would survive a new plan. A fixed tree of additions allows only the shares that are its subtrees.

We round each **term** (the product with a fixed range of columns of the attention output or a down matrix) to an integer, and add integers.

## The unit

The unit must be known to every member before the block, so it follows from the residual. The table has the mean Kullback-Leibler divergence, times 1,000, from the same
Q8_0 weights computed as floats with a unit of 2^-26. The first row is what 8-bit inputs cost anyway. The others have float inputs, and so show the rounding alone.
The text was this project's manual, and every fourth position was scored. The deep model has random weights, a hidden size of 256, and 48 terms in each down matrix.

| | SmolLM2-135M, 30 layers, 4,096 positions | Granite 3.1 1B, 24 layers, 2,048 | Synthetic, 96 layers, 1,024 |
| --- | --- | --- | --- |
| 8-bit inputs, without rounding | 3.39 | 2.93 | 0.98 |
| Mean magnitude times 2^-16 | below 0.0001 | 0.005 | 0.0001 |
| **Times 2^-12** | 0.0006 | 0.064 | 0.020 |
| Times 2^-11 | 0.002 | 0.15 | 0.082 |
| Times 2^-10 | 0.009 | 0.23 | 0.32 |
| Times 2^-8 | 0.15 | 0.69 | 5.3 |
| RMS times 2^-10 | 0.070 | 0.35 | 0.48 |
| RMS times 2^-8 | 0.62 | 1.5 | 7.6 |
| **8-bit inputs and 2^-12,** as released | 3.30 | 3.21 | 0.98 |
| The same, median of the last quarter of the positions, beside that without rounding | 2.06, 2.14 | 2.39, 2.36 | 0.72, 0.71 |
| Packed bits for each value of a total, at 2^-12 | 16.3 | 14.9 | 12.2 |
| The largest total, in units | 2^24.7 | 2^27.1 | 2^12.5 |

- **An emulation on Granite had suggested the RMS times 2^-10, or even 2^-8. That does not hold for a deep model with many terms:** the error grows with both, and 2^-10 raised the deep model's divergence by 30%.
- **The mean magnitude replaced the RMS,** which a few massive activations dominate. At an equal packed size it halves SmolLM2's error (0.035 by interpolation, against 0.070), and changes little in the others.
- Granite's means are mostly the few positions at which any error selects another expert. Its four runs with 8-bit inputs gave 2.9 to 3.4, and medians of 1.99 to 2.08.
- **Float matrices get 2^-16.** They have no 8-bit inputs to hide the rounding, and their comparison with llama.cpp allows a median divergence of 3e-6. Its largest was 1.0e-7 before and is 1.1e-7 now.
  All 150 comparisons of logits, layers and prediction layers with Transformers pass with unchanged limits.
- A residual of zero would give a unit of zero. Below the square root of the norm's epsilon, the next norm no longer amplifies an error, so that root is the least magnitude.

## The kernel

| Option | Result |
| --- | --- |
| Continue the block's recurrence from a sum biased by 1.5 x 2^23, which rounds for free | Not associative: a tie rounds to the even *sum*, which depends on the earlier terms. Not built |
| 32-bit sums | Granite's totals reach 2^31 with float weights. Not built |
| Write each term, or each expert's output, and add afterward | 100 MB for 512 rows of `studio`, written and read by every member whatever its share. Not built |
| **One fused multiply-add with that bias for each term, 32-bit sums within a matrix, and 64-bit sums across matrices** | Kept. A row with a term from 2^22 units is computed again for that group of outputs, in `f64`, with the same rounding |

Experts therefore add to the same sums. Tasks are ordered by panels of columns, so that each thread has its own until it steals, and a lock for each task's columns covers stealing.

An overflow or a NaN marks only its row, and the mark travels with the packed sums. An error of the whole pass would have failed the other sessions of the batch, and again in every retry.
Before, a NaN silently sampled token 0.

The terms of `studio`'s experts have 128 columns. With 64, groups of 8 would divide each expert evenly, at twice the cost of rounding. With 256, a decode row's eight experts would load the busiest of four members about 10% above the mean (calculated).

## Speed

Resident processes ran `synthetic:studio,layers=1` alternately on four threads of a shared Zen 5 VM. Each cell is the median time over that of caa3220e, in 7 to 290 pairs. Repeated runs differed by up to 0.02 for decode and 0.04 for prompts.

| | AVX2: 1 row | 6 | 90 | 512 | AVX-512: 1 row | 6 | 90 | 512 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First version | 1.01 | 1.03 | 1.07 | 1.07 | 1.01 | 1.01 | 1.04 | 1.07 |
| With the changes below, but panels of 4 MiB | 1.00 | 1.02 | 1.07 | 1.05 | 1.01 | 1.01 | 1.05 | 1.06 |
| **Released,** in another run that had 128 rows instead of 90 | | 1.04 | 1.02 | 0.99 | | 1.01 | 1.02 | 1.04 |
| A quarter share, with packing and unpacking: first version | 0.27 | 0.28 | 0.32 | 0.33 | 0.28 | 0.28 | 0.34 | 0.37 |
| The same with the changes below, but panels of 4 MiB | 0.28 | 0.29 | 0.31 | 0.31 | 0.26 | 0.27 | 0.29 | 0.33 |

**A single machine is about 2% slower than before, which misses the aim of no loss.** With parts switched off, at 90 rows and with panels of 4 MiB, the rounding cost 2 to 4%, the locks up to 2%, and the panels 1 to 2%.
Without all three, the layer took 0.94 to 1.00.

| Change | Gain by itself |
| --- | --- |
| Members keep their sums packed, so that all threads pack and unpack them (measured together with a vector test for large terms) | A quarter share of 512 rows: 8 to 14% less time. The serial packing had taken 18% of it with AVX-512 |
| Sums are allocated after attention has released its buffers | None in time. The first version needed more memory for dense models, and a planner scenario with 40 small nodes no longer fitted |
| Tasks of up to 256 KiB where they take a lock | AVX-512: 3% at 6 rows, 1% at 90. AVX2: none |
| Panels of 8 MiB instead of 4, so one for each of four threads | 1 to 3% at 128 rows, 2 to 7% at 512. A single panel for all threads lost 1 to 7% instead |
| `vpbroadcastd` for the input codes, on AVX-512 | None on Zen 5. Kept for Zen 4, whose kernels gained 5 to 7% in an earlier study |
| AVX2 tiles without 9 register moves and 6 prefetches in about 340 instructions | Within the noise on Zen 5. Kept for Zen 3, which dispatches six instructions in a cycle and was not measured |
| Tasks of 16 groups and 48 rows for inputs above 4 MiB | 512 rows: 0.99 on AVX-512 and 1.10 on AVX2. Dropped |

AVX2 cannot approach the peak of its multiplications: a tile of Q8_0 has 160 instructions that multiply and add codes, 60 that widen and scale, and about 100 loads and stores.
That allows 73% of the peak with unlimited dispatch, and about half with four instructions in a cycle, as beside a busy hardware thread.
