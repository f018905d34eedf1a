# Attention at long contexts

## The problem

With 8-bit products ([attention-precision.md](attention-precision.md)), the products took only 58% of a long prefill's attention, AVX2 had gained almost nothing, and
a decode at 320 positions had lost half of its speed.

Ratios are medians of versions that alternate in one process, on one Zen 5 core and cold pages. Other load changed absolute rates by up to a factor of 1.7
between runs. The shape is the studio's, 12 heads of 128 for one KV head, at 16,000 positions unless stated.

## The limits

| Loop | GOP/s |
| --- | --- |
| `vpdpbusd`; the same with one addition, conversion or shift beside each | 840; 840 |
| AVX2: `vpmaddubsw`, `vpmaddwd` and an addition; without the second multiplication | 213; 368 |
| Reading a decode's bytes sequentially, at 32 to 36 GB/s | 750 to 860 |

We aimed at 1.4 times on AVX-512, which is 89% of the first line. Leaving out the new softmax altogether gives 1.40 in prefill and 1.37 in decode, so that aim was out of reach.

## Design

**Eight products in 16 bits.** AVX2 saves three of four second multiplications if eight products always fit 16 bits.

- For scores, the scales of queries and keys bound the Euclidean norm of each eight dimensions. After the Hadamard transform that bound is rarely tighter than the one on the
  largest element. By calculation, groups of 16 would raise the error by a tenth.
- For values, the weights' scale bounds each sum of eight weights by 254, and no longer each weight by 127. Equal weights get codes of only 32, but a dominant one gains a bit.

**The exponential.** A fixed-point number in the bits of an `f32` interpolates `2^x` linearly, within 3%. Adding the same for `x + 1/2` leaves about 1%, for two more
instructions. It takes five in all, against ten. A count for 16-bit lanes gave only 15% fewer in the whole softmax, and was not built.

**Widening in registers.** Residuals now have 8 bits for keys too, so one byte interleave makes 16-bit codes. Its two halves are summed separately, which keeps the query's precision.

**Partial results.** When threads divided a decode by chunks, each chunk wrote 6 KB that a second phase read. That took 1.33 times as long, and from 21,000 positions a studio row exceeded
the buffer, which left eight tasks for six threads. A task now merges directly if all earlier chunks of its head are merged. Threads take adjacent tasks in order, so
that is the usual case with up to one thread for each KV head. With 32 threads for 8 heads, three quarters of the chunks still pay. A merge tree would help there, but gives every prefill a second accumulator.

## What each change gained

| Change | AVX-512 prefill, decode | AVX2 prefill, decode | 12 heads of 64, 320 positions: AVX-512, AVX2 |
| --- | --- | --- | --- |
| The first three above, and merging sums as they leave the registers; built together | 1.07, 0.98 | 1.34, 1.36 | 0.97, 0.95 |
| One call for all tiles of a chunk; a queue of prefetch regions, in reading order for the first chunk | 1.07, 1.20 | 1.12, 1.02 | 1.62, 1.18 |
| Reductions and divisions for four queries at once; constant query strides | 1.02, 1.00 | 1.01, 0.98 | 1.14, 1.05 |
| A fractional prefetch rate | 1.01, 1.03 | | 1.01 |
| Residuals of all pages apart from the codes | decode 1.04; with 4 heads 1.16 to 1.30 | | |
| Whole lines in an AVX2 tile | | 1.04, 1.02 | |
| All, in three runs or more | 1.15 to 1.22, 1.24 to 1.27 | 1.38 to 1.42, 1.35 to 1.37 | 1.68, 1.15 |

The short decode is still at 0.88 (AVX2: 0.84) of the 16-bit kernel of commit 4ac58ba, which had no Hadamard transform and no widening. They are equal near 600 to 700 positions.

The attention phase of one studio layer in the engine's `benchmark` example, with the old and the new process taking turns for each batch. GOP/s before and after, and the median ratio of
adjacent batches, whose quartiles lie 4 to 22% from it:

| | Decode at 8,000 | at 30,000 | 16 prompt rows at 8,000 | at 30,000 |
| --- | --- | --- | --- | --- |
| AVX-512, one thread | 270, 327: 1.25 | 343, 404: 1.20 | 383, 481: 1.21 | 477, 560: 1.15 |
| AVX-512, two threads | 520, 720: 1.40 | 568, 727: 1.22 | 1,000, 1,125: 1.16 | 885, 1,027: 1.18 |
| AVX2, two threads | 171, 254: 1.49 | 157, 228: 1.55 | 224, 300: 1.36 | 194, 293: 1.61 |

More threads were not measured.

## Accuracy

The relative error on random data fell from 3.1 to 2.9%. Perplexity over 8,000 tokens, before and after:

| Model | Licences | Notes |
| --- | --- | --- |
| SmolLM2-135M-Instruct | 10.464, 10.462 | 18.386, 18.391 |
| granite-3.1-1b-a400m-instruct | 2.0699, 2.0664 | 12.830, 12.847 |

## Wrong guesses

We blamed the short decode on widening, and removing its pass gained nothing. The time was in waiting for keys, whose prefetch came after that of the values' residuals.

| No gain | Speed of decode |
| --- | --- |
| Prefetch to the second-level cache; only every second line; not at all | 0.61; 0.55; 0.48 |
| Prefetch in reading order, 12 KB ahead, so that lines stay in the first-level cache | 0.92; with 4 heads 1.12 |
| Prefetch at 1.5 and 2 times the even rate. The CPU seems to drop prefetches that it has no room for | 0.85; 0.73 |
| Pacing the prefetch with a load 1 or 3 KB behind it | 0.64; 0.87 |
| Prefetch steps between tiles, or while weights are quantized | 0.99; 0.97 |
| One sequential run for a whole context, in an emulation with the same arithmetic | 1.02, which includes the separate residuals |
| Tiles of 24 queries instead of 12; bounds checks moved out of the tile loop | 0.99; 1.00 |

Interleaving softmax with the products was not built. Half of the exponential's time is on the multipliers, so by count it could hide 4%, on a core that runs nothing else.
