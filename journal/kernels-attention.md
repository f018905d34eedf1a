# Attention and the KV cache

Ratios are from alternating runs on one Zen 5 core (`kernels-lanes.md`), with heads of size 64.

## The problem

With one KV head for 12 query heads, attention is arithmetic, not memory traffic. In `f32` a cached position costs
about 4.5 cycles for each head. In a prefill of the `moe` preset that passes the cost of all matrix products at a
context of about 900 tokens.

## 16-bit integers instead of F16

The plan was an F16 cache, converted to `f32` and multiplied there. Its limit is the `f32` peak, which we measured at half of
the 16-bit integer peak (213 against 428 GOP/s on AVX-512). We did not build it: the integer kernel
reaches 55 to 70% of its own peak in prefill, which is above the `f32` limit. Integer sums are also exact, so their order is free.

The work is in not overflowing 32 bits while keeping precision:

- Keys and queries are scaled by their Euclidean *norm*, not their largest element. Cauchy-Schwarz then bounds the dot
  product by 2^30 for any head width, and the codes use the full 16 bits.
- Values have 14-bit codes and a scale for each position, which is folded into the softmax weight.
- The weights of a chunk are scaled so that both their largest and their sum are bounded. Scaling by the largest alone
  would leave 23 bits for weights and values together, since 256 equal weights must also fit.

The scales make a position 260 bytes instead of 256. The tests require a relative error below 1e-3 against `f64`, and below 5e-3 with an
outlier channel and a dominant position. 8-bit codes would double the peak again, but keys with large biases would lose
most of their precision; that was not tried.

## Chunks

Softmax runs over chunks of 256 absolute positions, which are merged in order, so threads may split a context anywhere
between chunks. Smaller chunks repeat four horizontal reductions more often. Masked positions get a weight of exactly
zero, so stale bytes in a page and the grouping of queries change no bit.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Four vectors of exponentials in flight instead of one, and one loop for each softmax step | 4 to 7% on AVX-512 |
| Prefetch to the first-level cache | 32k decode and prefill: 3 to 6% on AVX-512 |
| Pages outside and queries inside, prefetching the next 8 KiB panel instead of the next chunk; less zeroed stack | 65 positions 1.55 times, 1,000 positions 1.2 to 1.3; long prefill 3 to 7% *slower* |
| Prefetching whole pages in address order, one prefetch beside each load | 32k decode: 6% with 12 heads, 13 to 17% with 4; 300 positions 19% *slower* |

We kept the panel order in spite of its loss in long prefills, because every decode step of every layer pays the
fixed cost. Address order is used from six chunks, where it starts to win.

The address order came from a wrong guess. With one query head attention read only 13 GB/s, where matrix products read 25
in the same run. We blamed scattered pages, but consecutive pages gained 1%, and a longer prefetch distance nothing. Software
prefetch alone could not keep enough lines in flight. Only a strictly ascending stream, which the CPU's own prefetcher
joins, gained 30% in a trial with a fake layout; reading all keys of a chunk and then all values breaks that stream.

## Shortening everything around the products

With heads of size 64, prefill on AVX-512 stayed at 54 to 58% of the roofline. Softmax and the merge took a third of the time;
skipping softmax made the kernel 1.29 times faster. No result bit changed in the following; all figures are for 12 heads.

| Change | Gain by itself |
| --- | --- |
| Scale the scores and take their maximum as they leave the registers, which saves a pass; merge chunks for a vector of queries at once, with no integer division; constant strides; the tiles of a block share the prefetch of the next chunk | 4 to 10% on AVX-512, 0 to 5% on AVX2 |
| Quantize queries with explicit vectors. LLVM had vectorized the loop over groups of 16, and 64 values all went to its scalar remainder | AVX-512: 7 to 11% at 70 positions, 4% at 300, 2% at 1,000; AVX2: 0 to 3% |
| A short decode prefetches one more section during each softmax | AVX-512, cold pages: 4 to 8% up to 1,024 positions; AVX2: none |
| Prefetch the first keys and scales before quantizing the queries | AVX-512, cold pages: a further 1 to 6%; AVX2: 0 to 5% |

Merging for a vector of queries needs all of them to have the same last chunk, so a block now ends where its rows cross a chunk
boundary.

| No gain | Speed |
| --- | --- |
| Tiles of 12 or 6 queries instead of 24, so that the scores surely fit the first-level cache | 0.90 to 1.02; 0.82 to 0.99 |
| Fewer prefetch instructions when a panel is read several times | 0.96 to 1.03 |
| Blocks of 192 queries instead of 96; chunks of 512 positions | 1.01; 1.00 to 1.02 |
| Address order for short prompts too | 0.82 to 0.96 |
| Prefetching during the softmax in long contexts, where the CPU's prefetcher already runs ahead | 0.90 to 1.02 |

**Prefetching the next matrix during attention.** Decode attention is bound by arithmetic and the matrix after it by memory, so
we let the products prefetch that matrix into the second-level cache. Attention plus 470 KB of weights ran 4 to 10% faster on AVX2,
which is 1 to 6 µs of a layer, and no faster on AVX-512, where attention already uses most of the bandwidth. In the whole engine
(`moe`, 2 and 4 threads, 400 to 3,000 positions, variants alternating in one process) the gain vanished. A second stream gave 0.93
to 1.05, and reusing the idle prefetch instructions of a task's last chunk 0.91 to 1.04. Waiting threads already prefetch that
matrix. We kept neither. Dividing a decode row by heads instead of chunks, which balances the threads and needs no merge, gave 0.70 to 1.02.

## Further attempts, none kept

Old and new code ran in one process, alternating every 0.7 ms, which resolves about 1%. Prefill of 12 heads at 32k positions on AVX-512:

| Change | Speed |
| --- | --- |
| For scale, with wrong results: no softmax at all; no exponentials; no merge | 1.22; 1.09; 1.04 |
| Horizontal reductions of 16 queries at once, by transposing | 1.01, and 0.97 in a decode at 70 positions |
| With that: `vrndscaleps` and `vscalefps` in the exponential; eight vectors in flight; a merge of constant width | 1.02; 1.01; 1.03 |
| All four together | 1.02 |
| The merge of constant width alone | 1.01 |
| With the reductions: tiles of 12 queries; prefetch to the second-level cache | 1.02; 1.00 |
| With the reductions: one prefetch instruction in 16; constant row strides as well | 1.00 to 1.01; 1.02 (AVX2: 1.05) |
| Constant row strides and the merge; the same unrolled eight times | 1.00 to 1.01; 1.01 |

Decode of 8 heads on AVX2 gained at most 1.2% from any that was tried on it. That shape lies where the two limits meet, so it reaches 60% of the
roofline only with 60% of the bandwidth and of the multipliers at once.

The same binary on the same vCPU ran at 285 to 297 GOP/s in some minutes, which is 66 to 67% of the roofline, and at 176 to 200 in others, which is
44 to 51%. The median of 59% mixed these states. We attribute the slow one to another tenant on the core's second hardware thread, which a guest cannot observe.

## What remains

The exponentials use the addition ports, which are idle during the products. Interleaving the softmax of one tile with the
products of the next could hide about a tenth of the time on AVX-512, but only on a core that runs nothing else, and AVX2 has
neither the ports nor the registers. It was not built.

The deepseek2 value is a prefix of its key. This kernel stored it a second time, and a later one [does not](attention-latent-cache.md).
