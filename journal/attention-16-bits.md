# 16-bit attention at every position

## The problem

Chunks between the first and the query's own had [8-bit operands](attention-precision.md). On random weights, logits beyond position 512 were 3 to 16% from
Transformers', against a limit of 2%. Two small real models hid it, and `reference` shares the kernel, so no exactness check could see it.

## Options

| Option | Result |
| --- | --- |
| Use the existing precise path for every chunk | Not built. It widens two byte planes for each tile, and keeps two sums for each output. Its rate is the "before" at 512 positions below |
| Keep 8 bits behind a switch | Not kept. It needs its own page layout, softmax and Hadamard transform. Its gain in the main number was not measured by itself |
| **Chosen:** pages of plain 16-bit codes | below |

With scales that bound the Euclidean norm, a score's error does not depend on the basis, so the Hadamard transform is gone too. Latent pages hold one record for each position,
which a block of queries converts to lines once. That also lets [sparse attention](sparse-attention.md) read single positions.

## Accuracy

| Relative error | Before | After |
| --- | --- | --- |
| Latent keys, 500 positions; 900 | 0.08%; 1.8% | 0.04%; 0.03% |
| Heads of 128 | 2.9% at 3,000 positions | 0.03% at 30,000 |
| Logits against Transformers from position 512, 27 models | 3 to 16% in 26 | at most 0.8% |
| One key element 300 times as large as the others | 0.4% from the 16-bit scores alone | **1.3%** |

The last row is a loss: one sum of 31 bits replaces two, and an outlier is no longer spread. By calculation an F16 cache gives about 4% there. No real model with such biases was run.
Before position 300 the `deepseek_v3` case now has 1.7% and `minimax_m2 defaults` 0.1% instead of 1.6%; jumps of that kind have come from rounding that selects another expert.

## Cost

All runs are old and new alternately, three times, on a machine whose other cores were saturated. A core's 16-bit peak was then 230 GOP/s with AVX-512, about half of a quiet one's.

The kernel alone, 12 heads of 128, on one core and cold pages, in GOP/s:

| Positions | AVX-512 prefill: before; after | decode | AVX2 prefill | decode |
| --- | --- | --- | --- | --- |
| 512 | 124-132; 114-144 | 50-62; 80-90 | 68-72; 83-94 | 46-49; 59-72 |
| 4,096 | 280-307; 177-182 | 122-163; 75-101 | 123-144; 103-115 | 77-105; 75-90 |
| 30,000 | 324-340; 175-182 | 155-211; 95-105 | 151-159; 105-108 | 130-137; 92-116 |

A prefill of 64 rows in `synthetic:studio,layers=1,experts=32` on two threads, in ms. About 30 ms of each figure are the output head, so a layer's own ratio is a little higher.

| Position | AVX-512: before; after | Ratio of medians | AVX2 | Ratio |
| --- | --- | --- | --- | --- |
| 512 | 125-148; 136-172 | 1.21 | 205-218; 199-215 | 1.01 |
| 4,096 | 154-161; 160-212 | 1.07 | 241-251; 241-252 | 1.00 |
| 15,000, the mean of a 30,000-token prompt | 195-323; 265-285 | 1.36 | 356-376; 412-430 | 1.16 |
| 30,000 | 261-283; 387-438 | 1.46 | 508-557; 632-651 | 1.26 |

The 1.21 shows the noise, since attention is 3% of that case. Whole decode steps varied between 39 and 75 ms for either version, which hid any difference. From the kernel's
rates, a decoded token at 30,000 positions takes about 6 ms more of one core in each studio layer. DeepSeek's layer took 1.1 to 1.9 times as long for 16 rows at 8,000 positions.
A node's measured attention rate is about 0.7 of what it was, and the planner no longer weighs early positions twice.

## Prefetching

Decode reads twice the bytes now, and reaches only 41 to 53% of its limit.

| Change | Decode at 30,000 positions, AVX-512 |
| --- | --- |
| **Kept:** one prefetch beside each load, instead of a burst before each step | 0.97 to 1.15; with 4 heads 0.95 to 1.28 |
| That, in reading order and 12 KB ahead instead of a chunk ahead | 0.93 of the above |

All variants stopped at about 11 GB/s, where a plain read got 25. Not tried: keys and values in two separate ascending streams, which the CPU's own prefetcher could follow.
