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

## What remains

With heads of size 64, prefill on AVX-512 stays a few points under our target of 60% of the roofline. Softmax and the
merge take about 30% of the time, and memory is idle meanwhile; skipping softmax made the kernel 1.29 times faster. Fewer
prefetch instructions and blocks of 192 queries instead of 96 each gained 1%, and were dropped. We expected chunks of 512
positions, with half the reductions and merges, to close the gap. They gained 2% in prefill and nothing in decode.

The deepseek2 value is a prefix
of its key, but is stored a second time (2,180 bytes for each position instead of about 1,154), because the two products sum
over different axes and need different pairings. Sharing it needs a second product kernel with queries in the lanes.
