# The forward pass: phases, prefetching and memory

## Problem

Decode is bound by memory bandwidth, and the headline model gives little to hide overhead behind: a `moe` layer reads
4.2 MB, which is 50 to 90 µs on four cores. Every microsecond in which no thread streams weights is lost.

## Method

The hosts were shared, and the same binary varied twofold between two seconds. Comparing separate runs gave wrong answers
(see huge pages below). So each candidate went behind a temporary switch, batches alternated between the variants in one
process, and the figure is the median of the ratios of neighbouring batches. Cycle counters on the calling thread split a layer
into serial step, own tasks and waiting. Unless stated: `moe` Q8_0, one row, AVX-512, AMD EPYC (Zen 5) virtual machines.

## Structure

A layer has six parallel phases: query, key and value; attention; output; router; gate and up; down. A gate-and-up task also
applies SiLU and quantizes its own 32 results, which saves a phase. Rows are grouped by expert with a counting sort, and
the kernels gather them by index. Expert outputs are added in the order of selection, so the bits do not depend on the batch.

At the end, a layer on 4 threads at 1,000 positions took 91 µs:

| Phase | Serial step before it | Caller's tasks | Waiting |
| --- | --- | --- | --- |
| Query, key, value | 2.5 | 9.0 | 1.5 |
| Attention | 2.0 | 7.1 | 1.7 |
| Output | 3.3 | 7.7 | 1.3 |
| Router | 1.9 | 4.1 | 0.4 |
| Gate and up | 1.5 | 27.7 | 1.9 |
| Down, then the sum of experts | 0.5 + 1.2 | 12.7 | 1.4 |

## What each change gained by itself

| Change | Gain |
| --- | --- |
| A waiting thread prefetches its share of the next phase (weights, KV pages, the next layer) | 4 to 7% on 2 threads, 5 to 10% on 4, 4% on 8 |
| Gate and up groups alternate in memory, as one stream | 2.5 to 3% |
| Attention tasks get runs of chunks, and no prefetch past their end | 5 to 7% at 1,000 positions; 0 to 5% at 3,000 |
| Prefetch a task's output lines for writing (now in the kernels) | 2% |
| Zero only the used rows of the gate and up tiles | 0 to 5%, near the noise; `memset` was 3.6% of the profile |
| Vector code for the norm and the rotation of heads | 1.29 to 0.24 µs of serial time per layer |
| Row phases in parallel from 5 rows instead of 9 | 6 rows: 2% on 2 threads, 4% on 4 |
| Batches of 64 rows and more also divided by rows | 256 rows on 4 threads: 7 to 15% (the router's phase took 110 µs instead of 245); none at 64 rows |
| A prompt's attention in tasks of 24 queries or more, 8 per thread, instead of 48 and 4 | 3 to 9% of that phase at 20 and 50 rows; none at 136 |
| Huge pages | 17 to 27% on one host and 0 to 3% on another; prefill 0 to 10% |

The largest finding was in the kernels. Expert phases streamed at only 72 to 85% of a plain read. A C loop with the same access
pattern, on a core whose sibling thread was busy, read 19 GB/s with 17 prefetches in a burst per block and 24 GB/s with one
prefetch beside each load, into the first-level cache, 8 KiB ahead and with no zeroing per group. The kernels adopted that.

## What gained nothing

| Change | Speed |
| --- | --- |
| Non-temporal prefetch, to keep code and scratch in the caches | 0.99 to 1.03 |
| One prefetch per 4 KiB, 32 KiB ahead, to warm the TLB | 0.94 to 1.01 |
| Real loads, or slower prefetches, while waiting (I suspected that prefetches were dropped) | equal, or up to 5% slower |
| Prefetch a phase's input, or the operands of a serial step | 1.00 to 1.01 |
| Prefetch the start of the next expert in a thread's queue | equal phase times |
| A prompt's attention tasks in whole rounds of the thread count, by itself (virtual CPUs differ in speed) | 0.95 to 0.99 |
| Attention tasks of one or two chunks in batches of three sessions | 0.95 to 1.05 |

## Wrong guesses

- I took the serial steps for cache misses between cores. Timing them on cached data showed that a third was plain
  arithmetic: loops over 32 or 64 elements that the compiler had left to its scalar epilogue.
- Three pairs of separate runs all showed huge pages 2 to 14% *slower*. With both copies of the model in one process they were
  never slower. Loading took 4.8 s instead of 1.5 s on a machine with fragmented memory, and equally long on a fresh one.
- The first bandwidth test gave each thread a fixed part, and the engine beat it by up to 55%: the slowest virtual CPU set its time.
- Building without link-time optimization (`lto = "off"`) halved the arithmetic rate and made attention look three times too slow.

## What remains

Where a plain read gave about 35 GB/s, `moe` Q8_0 reached 88 to 95% of it. At 70 to 95 GB/s it reached 59 to 73%, and Q4_K_M
42 to 59%, because about 25 µs per layer do not shrink with bandwidth. `decode-roofline.md` has further
attempts on them. The router's 68 rows are padded to 96, which is 2% of the bytes. In prefill, `moe` reads all experts for any
chunk above about 64 rows and is still bound by memory in the expert phases at 256, so larger chunks would be faster per token.

## Predicting a stage's time

`measure_speed` first took five short samples of each quantity in turn, and its attention rate varied threefold on one
machine. It now interleaves all quantities for up to a second and takes medians. It times attention on a prompt, because a single
row measures latency instead of arithmetic. The layer overhead was the difference of two noisy times, and ranged from 0 to
64 µs; it is now timed directly, as seven phases whose weights are cached (7 to 32 µs).

## Comparing with llama.cpp

The first perplexity check used 3,000 scored tokens of software licences, and granite differed by -2.6% (Q4_K_M) and +1.4%
(Q8_0). It has memorized that text (perplexity 2.1), so a few positions at which rounding selects another expert decide the
sum. On 12,000 scored tokens of a manual the differences were -0.5% and -0.1%. For the same reason the synthetic checks limit the
median divergence tightly and the mean loosely. In the 96 layers of `moe` such selections compound: the mean
divergence is 0.12, and llama.cpp differs from itself by 0.12 too when only `-fa` changes.

With that divergence, a perplexity over 12,000 tokens has a standard error of about 0.4%, so the 1% limit is marginal for `moe`. A
first measurement differed from llama.cpp by 0.2% (492.8 and 491.9). A second, with the same kernel hashes and a text that was rebuilt and is not identical,
differed by 1.06% and failed. We left the limit as it is.

When the kernels changed the scale of quantized inputs, the divergence on Q8_0 files
grew two- to sevenfold while F32 files stayed put: before, both programs had made largely the same rounding errors.

In the first comparison with llama-bench, my own compiler shared the cores during the last five files, and two cells fell to 0.99
(Q6_K prefill, AVX2) and 0.90 (BF16 decode, AVX-512). Those five files were measured again without it: 2.4 and 1.6.
