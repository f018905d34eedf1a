# Rooflines of GLM-5.3, gpt-oss and DeepSeek V4

## The problem

On layers of these models' real shapes, decode should read at 80% of the memory roofline, and a prompt of 30,000 tokens should reach 60% of the arithmetic one.
**Decode missed its target everywhere, and prefill in five cases of six.**

## Results

`scripts/measure-rooflines`, two threads on a virtual Zen 4 whose other cores were compiling, one run. It predates the prefetch into the second-level cache.
Prefill is one chunk of 512 rows at position 15,000, which has about the mean cost of that prompt. DeepSeek V4 has 224 of its 256 experts here.

| Model | Kernels | Decode at 64 | Decode at 15,000 | Prefill |
| --- | --- | --- | --- | --- |
| GLM-5.3 | AVX-512 | 74% | 61% | 59% |
| GLM-5.3 | AVX2 | 74% | 63% | 49% |
| gpt-oss | AVX-512 | 77% | 67% | 61% |
| gpt-oss | AVX2 | 65% | 60% | 46% |
| DeepSeek V4 | AVX-512 | 76% | 63% | 51% |
| DeepSeek V4 | AVX2 | 73% | 63% | 52% |

Another run under more load differed by up to 14 points.

## The method

GLM's [earlier 40 to 59%](sparse-attention.md#speed) divided the median batch by the best read sample of the whole run. Each round now has its own samples, and the result is the median ratio.
So the higher figures come from the method, and no kernel became faster. Unpinned sample threads sometimes shared a core, which once gave DeepSeek V4 a false 84% in prefill.

## Where the time goes

We suspected the serial row phases, and that the latent and compressed blocks set no lookahead. **That was wrong:** threads wait for about 2% of a decode pass, and the
matrix and attention kernels take about 90%. In gpt-oss at 15,000 positions, attention takes over a quarter of the time for a sixth of the bytes.

A copy of the one-row Q4_K kernel in C reads 28 GB/s from the cache, where a plain loop reads 23 to 26 from memory. So arithmetic limits it almost as much as memory,
probably because each core's second hardware thread was busy.

| Trial in C, on cold memory. None is in the product | Gain by itself |
| --- | --- |
| 2 to 6 streams in a plain loop | at most 1.01 |
| One stream whose prefetches are permuted into 2 to 8 | 0.63 to 0.89 |
| A prefetch distance of 2, 4, 16 or 64 KiB instead of 8 | 0.74 to 0.96 |
| A prefetch for every second or fourth line | 0.61 to 0.87 |
| No software prefetch | 1.04 to 1.13 on this CPU |
| Two accumulators for each dot product | 1.02 |
| Those, alternating, with the high nibbles unshifted and their sum shifted instead | 1.09 |

The last one is exact, but suits only Q4_K and Q4_1 with VNNI. It and a run on an idle machine are the next steps.
