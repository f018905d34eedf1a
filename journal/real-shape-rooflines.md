# Rooflines of the large models' layers

## The problem

On layers of these models' real shapes, decode should read at 80% of the memory roofline, and a prompt of 30,000 tokens should reach 60% of the arithmetic one.
**On Zen 4, decode missed its target everywhere, and prefill in five cases of six.** On Zen 5, the medians miss in 2 cases of 20 and in 6 of 10. Most of that difference is the CPU, not the code.

## Results on Zen 5

`scripts/measure-rooflines` at d8a1753, two threads of a virtual machine whose other cores were busy. The median of three runs, and their range. All layers have all their experts.

| Model | Kernels | Decode at 64, % | Decode at 15,000, % | Prefill, % |
| --- | --- | --- | --- | --- |
| GLM-5.3 | AVX-512 | 100 (98-106) | 90 (88-93) | 60 (59-60) |
| GLM-5.3 | AVX2 | 102 (97-103) | **76** (75-84) | 63 (61-63) |
| gpt-oss | AVX-512 | 101 (98-102) | 95 (88-98) | 62 (60-69) |
| gpt-oss | AVX2 | 95 (91-99) | 81 (80-91) | 61 (60-62) |
| DeepSeek V4 | AVX-512 | 100 (98-105) | 94 (84-105) | **59** (59-60) |
| DeepSeek V4 | AVX2 | 93 (92-97) | 88 (82-89) | **58** (56-59) |
| Qwen3.5 | AVX-512 | **66** (52-97) | 80 (49-92) | **55** (39-56) |
| Qwen3.5 | AVX2 | 87 (78-89) | 82 (73-84) | **57** (54-59) |
| GLM-5.3-Flash | AVX-512 | 94 (92-96) | 95 (93-96) | **57** (55-57) |
| GLM-5.3-Flash | AVX2 | 94 (52-98) | 92 (89-93) | **57** (56-60) |

Shares above 100% show that the 10 ms read samples underestimate this machine's limit, so all decode shares are somewhat high. The outliers near 50% were not traced.
A fourth run, beside a full build, was ended after GLM-5.3 and gpt-oss. It had 53 to 95% in decode and 35 to 67% in prefill.
The benchmark no longer times the embedding with `--layers-only`, which by itself is worth up to 1.5 points in DeepSeek V4's prefill. Zen 4 was not measured again.

### A prefill's phases before these changes, with AVX-512

| Share of the time | GLM-5.3 | DeepSeek V4 | GLM-5.3-Flash | Qwen3.5 | gpt-oss |
| --- | --- | --- | --- | --- | --- |
| Routed and shared experts | 36% | 38% | 48% | 38% | 40% |
| Attention | 31% | 14% | 12% | 25% | 48% |
| Index scores and top-k | 12% | 9% | 2% | | |
| Hyper-connections | | 4% | 3% | | |
| The recurrence | | | 5% | 5% | |

The rest is mostly projections. Flash and Qwen3.5 had a quarter of their experts here. The 4-bit experts reach about half of the instructions' rate, which is what keeps prefill near its target.

### Changes

None changes a bit. They were built together, and each was timed by its own phase.

| Change | Its phase | Gain of the chunk |
| --- | --- | --- |
| Eight rows share a pass over the index keys, and so the transposition of pooled keys | DeepSeek V4: 53 to 56 ms became 38 to 44, in three alternating runs. GLM-5.3, which transposes nothing: no change | 2%; 0 |
| Gathered records are prefetched one page ahead, inside the key products | The transposition fell from 3.5% of GLM-5.3's samples to 2.1% | 1.4% |
| The clamped gate uses vectors for its last 32 values | Their scalar loop had 1.1% of DeepSeek V4's samples | Under 1% |
| One pass sums the weighted streams; values are interleaved at a constant width | Below the noise | Not shown |

We first blamed the size of the second-level cache for the slow transposition, and then the order of its loads. **Both were wrong.** Its cost, relative to the key products, was a third as high at position 2,112,
where all records stay cached. So the prefetches did not arrive. They were issued about 95 at a time between two products, and apparently the CPU drops most of such a burst.

| Trial | The transposition's share of the samples |
| --- | --- |
| Bursts, one chunk ahead | 3.9% |
| Bursts, one page ahead, with each load following one record | 3.5% |
| Also prefetching inside the transposition: three lines ahead; the next 16 records; its own 16 | 3.2%; 2.9%; 3.4% |
| Bursts into the second-level cache; no bursts | 3.2%; 4.1% |
| **One record in each eight steps of a product** | 2.1% |

Not built: queries in the lanes, which would transpose the scores instead of the keys, and a final selection without a sort (1% of GLM-5.3's layer).

## Results on Zen 4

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
