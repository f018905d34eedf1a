# Matrix products of real-size layers

## The problem

On one-thread stages a layer of `synthetic:studio` took 300 ms for 136 rows and 900 ms for 512, at 460 GOP/s. The goal was 1.4 times that speed.
**We reached 1.02 to 1.08 on AVX-512, 1.2 to 1.3 on AVX2, and nothing in Q4_K_M.**

## The roofline

Loops in assembly on a virtual Zen 5 core at 3.1 GHz, from the first-level cache, in GOP/s. The core alternates between two states, so samples were
classified by a reference loop before and after each. In the slow state it dispatches four instructions per cycle, as with a busy second hardware thread.

| Loop | Fast state | Slow state |
| --- | --- | --- |
| `vpdpbusd` alone | 800 | 680 |
| With a tile's loads and broadcasts | 790 | 635 |
| With Q8_0's scales | 630 | 500 |
| With a shift for the offset of the codes: the old kernel's instructions | 600 | 475 |
| The old kernel on cold weights, 30 to 136 rows | about 570 | 380 to 430 |

We had read 460 GOP/s as 58% of the peak, and blamed caches and prefetching. **That was wrong:** in either state the kernel was within 10 to 25% of an ideal loop.
512 rows are 402 GOP, which take 640 ms at best, and the whole old layer took 750 ms in the fast state. With 136 rows, the shared matrices need 72 ms of arithmetic, and then
the experts need 130 ms of reads; the old layer took 240 ms.

One row reads at the core's limit. Of 22 other read loops (1 to 8 streams, four prefetch hints, distances up to 64 KiB), none beat the kernels' pattern by more than 4%.
Huge pages were in effect. With two threads, waiting takes about 1% of a layer of one row.

## What was kept

Kernels were built as shared libraries and alternated every few milliseconds, on cold weights with 6,144 columns. Gains are medians of 61 to 401 pairs.

| Change | Gain by itself |
| --- | --- |
| Two tiles alternate over strips that fit the first-level cache | AVX-512 Q8_0: 1.25 at 7 and 8 rows, 1.03 to 1.05 at 10 and 12 |
| More tiles use strips of 3,072 columns and a third of the prefetch instructions | AVX-512 Q8_0: 1.00 to 1.05 |
| The input block holds its sums already multiplied by the offset | Q8_0: 1.03 to 1.04 on AVX-512, 1.05 on AVX-VNNI; Q6_K: 1.02 to 1.09; **Q2_K on AVX2: 0.94 to 0.98** |
| Bounded octets, below | AVX2 Q8_0: 1.25 to 1.3. IQ4_XS and IQ2_XS gain about as much |
| The prefetcher in a local variable, since the compiler fence kept it in memory | AVX2 Q8_0: about 1.05, for 1.33 to 1.37 in all |
| One call quantizes all rows of an expert's tile | It offsets the octet bound, which raised a block from 7.8 to 10.8 ns |

### Bounded octets

AVX2 widened every `vpmaddubsw` with a second multiplication. Four steps fit 16 bits if the magnitudes of their eight input codes sum to at most 255, and
if the sum starts at -128 times the sum of those codes, so that wrapping cancels. We had [rejected that](kernels-matrix.md#what-remains) because it makes
Gaussian inputs 1.3 to 1.4 times coarser. Real inputs hardly change, since their error comes from blocks with an outlier.

A NumPy model of SmolLM2-135M-Instruct with Q8_0 weights, 1,536 tokens, against unquantized inputs:

| Input scale | Mean KL divergence | Speed |
| --- | --- | --- |
| From the largest value, as in llama.cpp | 0.00335 | |
| Also from pair sums (before) | 0.00366 | |
| Also from the magnitudes of 4 codes | 0.00367 | AVX2, in assembly: 0.9 |
| From the positive and the negative sums of 4, which needs no start value | 0.00443 | AVX2, in assembly: 1.0 |
| **Also from the magnitudes of 8** | 0.00390 | AVX2: 1.25 to 1.3 |
| Of 16 | 0.00553 | AVX2: 1.37 to 1.45 |
| A power of two, applied by `vscalefps` | 0.00772 | AVX-512, in C: 1.06 to 1.1 in the fast state, 0.97 in the slow |
| Shared by 64; 256 columns | 0.00694; 0.01911 | 256, AVX2 Q4_K, in assembly: 1.12 |

The engine's perplexity in Q8_0, with the `evaluate` example on chunks of 512 tokens, before and after. The second figure includes a change of attention's rounding.

| Model | Chunks | Licences | Notes |
| --- | --- | --- | --- |
| SmolLM2-135M-Instruct | 16 | 16.760, 16.758 | 67.722, 67.592 |
| granite-3.1-1b-a400m-instruct | 8 | 2.2464, 2.2540 | 46.299, 46.304 |

No test bound changed. The test of exactly quantized inputs now draws integers up to 18 instead of 62, since larger ones exceed the octet bound.

The start values differ between AVX2 and the other instruction sets. A block of 64 bytes with both forms was 2 to 4% slower, so a block holds only the form of the
instruction set that quantized it.

## What failed

| Trial | Result |
| --- | --- |
| Strips for every type and instruction set | K types and AVX2 lost up to 7%. For AVX2 Q8_0 alone: 0.96 to 1.02 |
| Strips only up to 18 rows, with a simpler loop (commit 945e8fc) | 3% faster at 10 and 12 rows; the layer was 1 to 3% slower |
| Blocks of 72 or 144 rows, times 4 or 8 groups | Within 3% of strips alone |
| Strips of unequal length, prefetching exactly the next one | Lost 10 to 15% |
| Prefetch into the second-level cache | Lost 15 to 25% at 8 and 10 rows |
| Skipping prefetch instructions by a branch | 0.92 to 1.05 |
| Register tiles of 8; 10; 12 rows, in C | As fast as strips; 20% slower; 13% slower |
| Tiles of 3 x 4 or 4 x 3 vectors; broadcasts as memory operands | At most 1%; with all broadcasts, -8 to -20% |
| Sums that start at a floating-point bias, and need no conversion | +1% in the slow state, -1% in the fast |
| Input scales of two powers of two, applied by three additions | +4% in the fast state, -10% in the slow |
| Winograd's inner product for 4-bit codes, which trades a multiplication for two additions | 0.93 to 1.02 |
| Q4_K with no shift of the high nibbles, as a trial with wrong results | 0.98 |
| Q6_K that adds each part to the sum; with tiles of 4 or 5 rows | 0.93; 1.0 |

The experts' sum, quantization and the router each take about 1% of a layer of 512 rows, and were otherwise left.

## The layer

Speed over the same engine with the old kernels. Two resident processes ran one layer alternately, with no output head. Each cell has the median ratio of 9 to 31 pairs,
once with each process first. The machine was busy, and single times varied by up to a half.

| | 50 rows | 136 rows | 512 rows |
| --- | --- | --- | --- |
| AVX-512, Q8_0, one thread | 1.00, 1.00 | 1.07, 1.03 | 1.03, 1.03 |
| The same, an earlier run | 1.03 | 1.08 | 1.06 |
| Two threads | 1.04, 1.03 | 1.04, 1.07 | 1.02, 1.03 |
| AVX2, Q8_0, one thread | 1.08, 1.13 | 1.18, 1.18 | 1.22, 1.19 |
| Two threads | 1.15, 1.20 | 1.23, 1.29 | 1.31, 1.34 |
| AVX-512, Q4_K_M, one thread | 1.12, 1.00 | 1.06, 0.94 | 1.09, 0.97 |
| AVX2, Q4_K_M, one thread | 0.88, 1.01 | 1.07, 1.00 | 1.02, 1.00 |

One row of Q8_0 gave 0.99 to 1.04. With 1 to 136 rows, `moe` and `dense` gave 0.98 to 1.12 on AVX-512 and 0.99 to 1.37 on AVX2,
except for one run of `dense` with 136 rows: 0.87 in 11 pairs, and 1.05 when repeated with 151. AVX2 was timed only on Zen 5, and nothing on more than two threads.
