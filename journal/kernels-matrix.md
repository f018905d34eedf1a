# Matrix products

Ratios are from alternating runs on one Zen 5 core, with weights that no cache holds (`kernels-lanes.md`).

## The limits

One row is limited by memory: about 30 GB/s on one core. A batch is limited by the two multiply ports. For each 32
columns of a vector of outputs, Q8_0 needs 8 dot-product instructions and 2 floating-point ones, so AVX-512 cannot pass
80% of the dot-product peak, and Q4_K and Q6_K (3 floating-point instructions) 73%. Experts in a prefill get 4 to 20
rows, where both limits matter.

## First design: weights stay in registers, and rows pass by

The usual tile keeps sums in registers and streams both operands. We first unpacked 32 columns of weights into registers and
looped over up to 32 input rows, whose sums were in the first-level cache. Unpacking was then paid once for up to 32 rows,
any row count worked with one compiled loop, and the weights were read in one sequential pass.

### What each change gained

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

## Second design: the usual tile, for the rows that experts see

In chat traffic an expert sees 1 to 12 rows, and there the first design reached 25 to 45% of the peak on AVX2. Its loop over rows
loaded a pointer, checked a bound and stored the sums for every 32 columns, and on AVX2 the "registers" that held 16 vectors
of weights were the stack. Now a tile of up to six rows (five on AVX2) passes over a group with its dot products in registers,
and unpacks each vector just before using it. More rows take more passes, and unpack again.

Speed over the first design, on 256 x 768 matrices in the second-level cache, so that arithmetic is the limit:

| Rows | AVX-512: Q8_0 | Q4_K | Q6_K | AVX2: Q8_0 | Q4_K | Q6_K |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.09 | 1.14 | 1.01 | 1.17 | 1.29 | 1.18 |
| 2 | 1.41 | 1.33 | 1.58 | 1.27 | 1.61 | 1.37 |
| 4 | 1.24 | 1.24 | 1.28 | 1.18 | 1.21 | 1.24 |
| 60 | 1.18 | 1.05 | 1.00 | 1.00 | 0.97 | 0.95 |

On cold weights, memory hides part of that: the gain at 4 to 14 rows was 1.03 to 1.32 for 768 x 256 matrices.

| Change | Gain by itself |
| --- | --- |
| The tile itself (four rows on AVX2) | 2 to 4 rows: 1.15 to 1.5; 64 rows: 0.84 to 1.06 |
| One bounds check and no loop for each output row, one dispatch for all groups, prefetch addresses as constant offsets, and a compiler fence that stops LLVM from hoisting broadcasts | 768 columns: 0 to 12% on AVX-512, 1 to 5% on AVX2; 256 columns: 5 to 19% and 5 to 10% |
| Five rows on AVX2 instead of four | K types: 5 rows 10 to 15%, 60 rows 1 to 3%. Six rows spill, and lost 3 to 5% in large batches of Q8_0 and Q4_K |
| Four vectors for each broadcast with one or two rows on AVX2, and a block's F16 scales converted once | 1 row of a K type: 15 to 17% on AVX2, 3 to 8% on AVX-512; Q6_K batches on AVX-512: 6% |
| A block's unpacked scales as local variables, whose zeroing LLVM removes | K types, one group for each call: 3 to 7% with 1 row, 0 to 3% with 60 |

The price was paid in large batches on AVX2, which now unpacked once for five rows instead of 32: 2 to 8% in Q4_K and Q6_K,
and 13% in Q5_0. So from 12 rows, AVX2 and NEON unpack 256 columns of a narrow type into the first-level cache, and up to 80 rows
pass by them in the same tiles. With 60 to 256 rows that gained 9 to 13% by itself, and 4 to 8% over the first design. AVX-512 needs
no such path: its unpacking runs on ports that the dot products leave idle.

Two things that we learned by timing loops in assembly on Zen 5:

- A 512-bit store takes two cycles. Conversions, additions, shifts and masks run free beside the dot products.
- The inner loop alone reaches 75% of the peak, of 80% possible, but only 62% while the core's other hardware thread is busy. The
  loop that measures the peak has two instructions per cycle and ours more than four, so on shared cores the instruction count
  decides, whichever ports the instructions use.

With all row counts inlined into one function, the crate took 115 s to compile instead of 71. One function for each row count
takes 57 s, at the same speed.

Quantizing 16 input blocks together, with vector divisions, was 2 to 3 times *slower*, because LLVM summed the codes lane by lane.
Input quantization is about 2% of a prefill, so we left it.

## Zen 3 needs evenly spaced prefetches

All of the above was tuned on Zen 5, where it did no harm to decoding. On Zen 3, one row of Q4_K had fallen from 20 to 14.5 GB/s, while
two rows read 19. With four vectors for each broadcast, a segment's eight prefetches all came in its first quarter. Probably the CPU drops
prefetches when its miss buffers are full, and a kernel that has caught up with memory keeps them full.

One Zen 3 core, one row, cold 512 x 768 matrices, in GB/s; three separate runs each:

| Variant | Q8_0 | Q4_K |
| --- | --- | --- |
| First design | 16.6 to 16.9 | 19.9 to 20.5 |
| The tile, with a prefetch beside each load of a new line | 16.4 to 18.6 | 12.8 to 14.6 |
| The same into the second-level cache; non-temporal; no prefetch at all | 18.8 to 19.0; 16.4 to 19.1; 19.2 to 19.4 | 13.4 to 14.9; 14.5 to 16.0; 14.6 to 15.3 |
| Every line prefetched twice | 15.4 to 18.4 | 13.3 to 14.9 |
| One prefetch in each of the eight steps (chosen; the header has since become a ninth) | 17.6 to 19.0 | 17.2 to 19.7 |

Even spacing changed nothing on Zen 5. No distance from 0.5 to 16 KiB was best for both types: 1 KiB gave Q8_0 about 10% more and Q4_K less.

A plain loop on Zen 3 reads 18 GB/s in one stream and 24 in three. Prefetching two pages alternately, while still reading in order, gained
Q8_0 about 10% there, but a cheaper form of it lost 7 to 20% on Zen 5, so we did not keep it. One stream is therefore at about 78% of Zen 3's roofline.

### The result on Zen 3

The same engine with the first design's kernels and with today's, including the changes of `kernels-attention.md`. Three alternating runs
of `benchmark --model synthetic:moe --threads 2 --depth 1000`, in µs for each layer:

| Rows | Before | After |
| --- | --- | --- |
| 1 | 191, 192, 184 | 173, 177, 176 |
| 32 | 2,195, 2,115, 2,154 | 2,005, 2,043, 2,000 |
| 136 | 6,483, 7,037, 6,774 | 6,275, 6,523, 6,492 |

One core on cold 512 x 768 matrices, medians of the same runs, in GB/s before and after:

| Rows | Q8_0 | Q4_K | Q6_K |
| --- | --- | --- | --- |
| 1 | 15.6, 18.0 | 19.4, 19.7 | 18.2, **16.9** |
| 2 | 19.2, 19.8 | 14.1, 20.5 | 16.1, 20.5 |
| 4 | 15.7, 19.5 | 10.3, 12.5 | 11.8, 13.4 |
| 8 | 9.2, 10.5 | 6.0, 6.4 | 7.1, 7.0 |

One row of Q6_K is still 7% slower than it was, and one row of any of these types is slower than two. We do not know why. A distance of
16 KiB gave one row of Q4_K and Q6_K 6 to 18% more on this CPU, but each thread's run of weights would then start later and end with more waste.

## Not built: a narrow last group

The F32 router of `moe` has 68 rows, which are padded to 96. Reading an eighth of its last group, as a trial with wrong results, made
decoding about 3% faster on two threads. In real models the router is a far smaller share of a layer, so only the preset would gain.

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

## Where a prompt of `moe` spends its time

One Zen 5 thread, 128 rows after 600 positions, by `perf`:

| | AVX-512 | AVX2 |
| --- | --- | --- |
| Q8_0 tiles | 61% | 65% |
| Attention | 22% | 23% |
| Quantizing inputs | 3.5% | 2.3% |
| Adding the experts' outputs, which miss the cache | 2.9% | 1.9% |
| The F32 router | 1.9% | 2.1% |
| SiLU | 1.1% | 0.7% |

On AVX-512 an expert's 4 to 8 rows run at the speed of memory, and on AVX2 at 42 to 47% of the peak, of 50% possible, so no kernel has much to give.
Unpacking first on AVX-512 too gained Q6_K 7 to 10% from 64 rows, lost 6 to 8% with 12 to 17, and lost Q4_K 6 to 17%; it was not kept.

## What remains

Q8_0 on AVX2 needs two multiply instructions for every 32 products, so on Zen it cannot pass half of the 8-bit peak, and it reaches
47 to 48% from two rows on. Two changes of the definition were counted and not built, since each would gain less than 15% of a
prompt's layer, cost accuracy, and change every result:

| Change | Instructions for 32 columns of 8 outputs |
| --- | --- |
| Q8_0: bound the sum of magnitudes of 8 input codes by 255, so that four steps add up in 16 bits; inputs about 1.3 times coarser | 22 arithmetic instructions instead of 28 |
| Q4_K: one input scale for 256 columns | about 18 instead of 20 |

The first was [built later](kernels-real-size.md#bounded-octets), and gained more.

NEON is tuned by instruction count only, since we have no ARM machine to time.

## Every type against its roofline

The machine is a virtual AMD EPYC (Zen 5) whose cores are shared with other tenants: rates vary by up to a factor of two from one cell or run to
the next. Matrices of 2,048 x 2,048 at commit `55df319`. Each cell is the run with the median percentage, of three:

| Type | AVX-512, 1 row | 6 rows | 256 rows | AVX2, 1 row | 6 rows | 256 rows |
| --- | --- | --- | --- | --- | --- | --- |
| F32 | 30 GB/s (105%) | 32 GB/s (103%) | 177 GOP/s (91%) | 28 GB/s (110%) | 24 GB/s (84%) | 84 GOP/s (87%) |
| F16 | 26 GB/s (98%) | 22 GB/s (85%) | 174 GOP/s (90%) | 27 GB/s (104%) | 81 GOP/s (91%) | 92 GOP/s (93%) |
| BF16 | 29 GB/s (100%) | 26 GB/s (88%) | 176 GOP/s (92%) | 32 GB/s (99%) | 88 GOP/s (92%) | 82 GOP/s (84%) |
| Q8_0 | 29 GB/s (97%) | 30 GB/s (97%) | 525 GOP/s (66%) | 31 GB/s (98%) | 14 GB/s (53%) | 158 GOP/s (46%) |
| Q4_0 | 27 GB/s (109%) | 25 GB/s (79%) | 491 GOP/s (64%) | 31 GB/s (98%) | 208 GOP/s (61%) | 216 GOP/s (63%) |
| Q4_1 | 27 GB/s (104%) | 24 GB/s (80%) | 403 GOP/s (61%) | 29 GB/s (103%) | 182 GOP/s (53%) | 151 GOP/s (55%) |
| Q5_0 | 30 GB/s (101%) | 27 GB/s (86%) | 500 GOP/s (64%) | 22 GB/s (105%) | 150 GOP/s (43%) | 186 GOP/s (54%) |
| Q5_1 | 28 GB/s (99%) | 20 GB/s (87%) | 492 GOP/s (63%) | 20 GB/s (105%) | 137 GOP/s (41%) | 192 GOP/s (59%) |
| Q2_K | 30 GB/s (94%) | 269 GOP/s (41%) | 270 GOP/s (38%) | 11 GB/s (50%) | 99 GOP/s (40%) | 98 GOP/s (36%) |
| Q3_K | 22 GB/s (101%) | 454 GOP/s (57%) | 332 GOP/s (43%) | 14 GB/s (60%) | 107 GOP/s (38%) | 113 GOP/s (50%) |
| Q4_K | 27 GB/s (109%) | 24 GB/s (71%) | 421 GOP/s (55%) | 28 GB/s (99%) | 153 GOP/s (51%) | 147 GOP/s (54%) |
| Q5_K | 29 GB/s (112%) | 26 GB/s (80%) | 384 GOP/s (51%) | 16 GB/s (92%) | 81 GOP/s (40%) | 170 GOP/s (59%) |
| Q6_K | 30 GB/s (110%) | 28 GB/s (85%) | 311 GOP/s (42%) | 32 GB/s (96%) | 138 GOP/s (41%) | 89 GOP/s (43%) |
| IQ4_NL | 31 GB/s (109%) | 22 GB/s (80%) | 489 GOP/s (64%) | 26 GB/s (87%) | 76 GOP/s (40%) | 153 GOP/s (46%) |
| IQ4_XS | 30 GB/s (110%) | 21 GB/s (78%) | 449 GOP/s (60%) | 24 GB/s (80%) | 73 GOP/s (37%) | 153 GOP/s (45%) |

Q8_0 on AVX2 needs two multiplications for what the peak loop does with one, so its limit is 50%. On AVX-512 the scales limit Q8_0 to
80% and the K types to 73%. On Zen 3, three streams read a third faster than the kernels' single stream.
