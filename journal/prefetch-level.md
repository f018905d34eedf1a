# The cache level of prefetches

## Problem

[Decode attention](attention-16-bits.md#prefetching) read 11 GB/s where a plain loop read 25, and products of three to eight rows reached about half of either limit.
The kernels had been tuned on Zen 5, where prefetching into the second-level cache [lost 39%](attention-long-context.md#wrong-guesses). This entry is from a virtual Zen 4.

## Method

Patching the hint's three bits in a built benchmark gave the first answer without a build. A copy of the kernels with three types then alternated the variants in one process, on one core and cold data,
beside busy neighbours. Figures are median ratios to prefetching into the first level.

## Results

| Second level | 1 row | 2 | 3 | 4 | 6 | 8 | 12 | 32 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Q8_0, AVX-512 | 0.94-0.98 | 0.90-1.02 | 1.25-1.27 | 1.29 | 1.14 | 1.20 | 1.04 | 0.99 |
| Q4_K | 0.99-1.16 | 1.10-1.16 | 1.07-1.11 | 1.04 | 1.01 | 1.00 | 1.00 | 1.00 |
| Q6_K | 1.04-1.31 | 1.28-1.49 | 1.16-1.29 | 1.12 | 1.09 | 1.09 | 1.02 | 1.01 |
| Q8_0, AVX2 | 1.12-1.21 | 1.31-1.32 | 0.96-1.19 | 1.07 | 1.08 | 1.10 | 1.04 | 1.00 |
| Q4_K | 1.00-1.14 | 1.03-1.07 | 1.00-1.01 | 0.97 | | | | |
| Q6_K | 1.12-1.14 | 1.07-1.11 | 1.02-1.04 | 0.99 | | | | |

| Decode attention, heads of 128 | 4 heads | 12 | 16 | 12 heads, 16 rows |
| --- | --- | --- | --- | --- |
| AVX-512: 320; 2,048; 30,016 positions | 1.19; 1.32; 1.64 | 1.40; 1.36; 1.45 | 1.22; 1.20; 1.21 | 1.00 |
| AVX2 | 1.15; 1.35; 1.52 | 1.03; 1.06; 1.07 | 1.00 | 1.00 |

Twelve heads at 30,016 positions now reach 75% of the 16-bit peak, and a prefill 79%, so arithmetic limits both. Latent attention was at 0.89 to 1.00.

The level follows the CPU's family: the second on Zen 3 and Zen 4, and otherwise the first. Zen 3 rests on [one earlier table](kernels-matrix.md#zen-3-needs-evenly-spaced-prefetches). Intel and ARM were not measured.
Each affected loop is compiled for both levels, so it has no branch.

One row of Q8_0 is so short a loop that the CPU's own prefetcher does better. With one prefetch for each 17 lines it gained 1.17 with AVX-512 and 1.54 with AVX2, and that is kept.

## What failed

| Trial | Result |
| --- | --- |
| Only every second line. In a plain loop this was the best pattern, with 24 GB/s against 18 | 0.38 to 0.96 in the kernels |
| Every fourth line; two of three | 0.41 to 1.29; 0.37 to 1.23 |
| A distance of 4; 16; 32 KiB instead of 8 | up to a quarter slower; mostly within 5%; the same |
| In a plain loop: both levels at two distances; prefetching in two to eight streams | 15 to 19 GB/s; 11 to 19, against 19 to 21 |
| In an emulation of attention: prefetching in reading order; a strictly sequential layout | no gain at the second level |
