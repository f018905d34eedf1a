# Several streams of weights on Zen 3

## Problem

A decoded row is limited by one core's reading. On Zen 3 the kernels read 18 GB/s, and [a plain loop 24 in three streams](kernels-matrix.md#zen-3-needs-evenly-spaced-prefetches).

## Options

A copy of the one-row Q5_0 kernel in C, with AVX2, on cold groups of 22 KB. Each stream advances by one block in turn. Medians of 301 alternating samples on one virtual core, in GB/s:

| Streams | Software prefetch | Zen 3 | Zen 5 |
| --- | --- | --- | --- |
| One (before) | 8 KiB ahead, at the CPU's fastest level | 17.9 | about 34 |
| One | none | 15.0 | 28.1 |
| Two adjacent groups | none; 1 KiB ahead | 19.9; 20.8 | 8.6; 16.3 |
| Two distant groups | none; 1 KiB ahead | 21.4; 22.8 | 27.4; 24.5 |
| **Four adjacent groups** | **none**; 8 KiB ahead | **23.2**; 22.4 | 11.5; 26.9 |
| Four distant groups | none | 24.0 | 7.4 |

Adjacent groups need only larger tasks, and gate and up groups of one type read as one matrix. Only Zen 3 takes this path: Zen 4 [gained nothing](real-shape-rooflines.md) from streams, and Zen 2 and Intel were not measured.

## Result

The shipped kernels on that Zen 3, alternating with the old ones in one process. Speed with 1,024 and with 5,120 columns:

| Type, rows | Four streams | Eight |
| --- | --- | --- |
| Q8_0, 1 | 1.29, 1.41 | 1.20, 1.17 |
| Q8_0, 2 | 1.19, 1.35 | 1.03, 1.13 |
| Q5_0, 1 | 1.20, 1.33 | 1.08, 1.19 |
| Not kept: Q8_0, 3; 4 | 0.46, 1.08; 0.77, 0.89 | |
| Not kept: Q5_0, 2 | 0.95, 1.08 | |

Two later runs with one row had 1,024, 2,048 and 6,144 columns. The streams of a K type alternate every 32 columns.

| Q8_0 | Q5_0 | Q4_K | Q5_K | Q6_K | IQ4_XS | MXFP4 | Not kept: Q3_K |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.22 to 1.26 | 1.18 to 1.32 | 0.99 to 1.13 | 1.07 to 1.19 | 1.16 to 1.27, and once 0.86 on a busy core | 0.92 to 1.10 | 0.94 to 1.17 | 0.79 to 0.91 |

A layer of `synthetic:studio,layers=1,experts=32` in the `benchmark` example, in ms before and after, from three alternating runs. Separate runs are noisy: 32 rows hardly use the new path.

| Threads | One row | Two sessions | 32 rows |
| --- | --- | --- | --- |
| 1 | 20.8, 21.3, 25.5; 20.5, 16.5, 16.0 | 30.7, 31.3, 35.0; 24.5, 25.2, 30.4 | 143, 143, 162; 146, 168, 147 |
| 2 | 13.0, 13.4, 17.2; 14.1, 9.3, 12.6 | 18.9, 18.2, 22.4; 20.1, 14.4, 20.6 | 76, 73, 91; 74, 89, 85 |
| 4 | 8.0, 7.6, 10.0; 7.0, 6.4, 12.3 | 11.9, 10.8, 15.5; **17.1, 12.4, 18.8** | 41, 42, 48; 51, 44, 47 |

The loss on four threads was noise. With the path switched off and on for alternate batches on a five-core Zen 3, three runs of a studio layer gave these speeds:

| Threads | One row | Two sessions |
| --- | --- | --- |
| 1 | 1.28, 1.17, 1.18 | 1.08, 1.11, 1.09 |
| 2 | 1.10, 1.08, 1.07 | 1.08, 1.08, 1.11 |
| 4 | 1.02, 1.06, 1.12 | 1.02, 1.03, 1.02 |
