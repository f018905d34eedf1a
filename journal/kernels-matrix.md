# Matrix products

Ratios are from alternating runs on one Zen 5 core, with weights that no cache holds (`kernels-lanes.md`).

## The limits

One row is limited by memory: about 30 GB/s on one core. A batch is limited by the two multiply ports. For each 32
columns of a vector of outputs, Q8_0 needs 8 dot-product instructions and 2 floating-point ones, so AVX-512 cannot pass
80% of the dot-product peak, and Q4_K and Q6_K (3 floating-point instructions) 73%. Experts in a prefill get 4 to 20
rows, where both limits matter.

## Weights stay in registers, and rows pass by

The usual tile keeps sums in registers and streams both operands. We unpack 32 columns of weights into registers and
loop over up to 32 input rows, whose sums are in the first-level cache. Unpacking is then paid once for up to 32 rows,
any row count works with one compiled loop, and the weights are read in one sequential pass. That is why Q4_K batches
run about as fast as Q8_0. We did not build the usual tile for quantized types.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Prefetch to the first-level cache instead of the second | 1 row: 2 to 12% |
| Then a distance of 8 KiB instead of 4 | 1 row: a further -2 to 11%. 16 KiB lost 9 to 15% on matrices of 200 KB |
| One prefetch beside each load instead of a burst, and one row's sums in registers | 1 row: 5 to 10% on AVX-512, 1 to 12% on AVX2 |
| Four rows in each iteration instead of two | 0 to 7% on AVX-512, -6 to 5% on AVX2 |
| 32 rows in each pass instead of 16 | 256 rows: 4 to 9% on AVX-512, 1 to 5% on AVX2 |
| Prefetch of the input rows | 256 rows of 5,888 columns: 1.4 to 1.85 times on AVX-512, 1.2 to 1.3 on AVX2 |
| One unused block after input rows of a multiple of 1,024 columns | 8,192 columns: 1.32 times on AVX-512, 1.15 on AVX2; 4,096 columns: 1.12 and 1.07 |
| Prefetch of the output for writing | 256 rows of 768 columns: 7 to 9% |

The input prefetch was the surprise. 256 rows of 5,888 columns are 2.2 MB, more than the second-level cache, and 32
interleaved rows are too many streams for the CPU's prefetcher. Rows of 8,192 columns gained little from it until they
were padded, because all 32 then fell into one cache set.

No gain worth its code, and removed: dropping the bounds checks of the row loop (0 to 4%), fewer prefetch instructions in
multi-pass batches (0 to 2% on inputs that fit the cache), prefetching from the middle of the row loop (0%), and the
dot product as ordered assembly on AVX-512 (0%).

## AVX2 without a sign step

`vpmaddubsw` adds two products of an unsigned and a signed byte into 16 bits, and saturates. With 8-bit weights the usual
remedy moves the weight's sign to the input, which is a fourth instruction for every 32 products.

Saturation needs two adjacent inputs of the same sign whose magnitudes add to more than 128. So the input scale is chosen
from the largest of the values *and of the sums of adjacent pairs*. Unsigned weights then never saturate, and narrower
codes can be summed twice as long in 16 bits. Together with two vectors of weights for each broadcast, batches on AVX2
gained 1.24 times in Q8_0, 1.17 in Q6_K and 1.05 in Q4_K.

The price is a coarser input, on every instruction set. SmolLM2-135M in Q8_0, on 48 chunks of 512 tokens, against
llama.cpp running the same weights converted to F32:

| Input scale | Mean KL divergence | Perplexity (F32: 13.235) |
| --- | --- | --- |
| llama.cpp in Q8_0 | 0.00272 | 13.273 |
| Ours, from the largest value | 0.00271 | 13.280 |
| Ours, also from pair sums | 0.00299 | 13.268 |

The divergence rose by a tenth and perplexity did not move, probably because most of the error comes from blocks with one
outlier, whose scale hardly changes. We kept it. AVX2 is no minor case: one of our benchmark machines had no AVX-512.

## What remains

Q8_0 on AVX2 needs two multiply instructions for every 32 products, so on Zen it stays under half of the 8-bit peak. On
AVX-512, 15 rows on cold weights reach about 78% of their speed on cached weights. NEON is tuned by instruction count
only, since we have no ARM machine to time.
