# Speed at 1/100 scale

Except for [the last section](#with-background-prefill), these runs preceded [background prefill](background-prefill.md) and [8-bit attention](attention-precision.md).

**The main number** is the output tokens per second that each session sees with six requests in flight, counting queueing
and prefill. The traffic is sampled, multi-turn and uneven: shared system prompts, edits, regenerations and pasted
documents. The fleet is the studio at 1/100 scale, and speculation is off. Every server answers the same requests in full, and
every timed layerpool request equalled the reference. [testbed.md](../docs/testbed.md) describes the method.

The peer is llama.cpp 0.7.0 as Debian builds it, over RPC on the wired machines, with the
[fastest settings that were found](benchmark.md#the-peers-settings). That build lacks the fast Q8_0 prefill kernels, so
the Q4_K_M figures are the fairer ones; no other build was tried. Q4_K_M files come from `llama-quantize --allow-requantize`.

Figures are for commit `55df319` on cloud VMs, unless labelled. A cell lists alternating runs with different seeds. The runs
are short, about a dozen requests, and start with six prompts at once.

![The main number of layerpool as a multiple of llama.cpp RPC's](speedup.svg)

## Separate machines

Two 4-core and four 2-core machines (AMD EPYC, AVX-512), with unshaped links that measured 200 to 900 Mbit/s and round trips of 2 to 6 ms.
All servers stayed loaded, and the load alternated between them, so the runs of a cell share one plan. **The `dense` figures are for commit
`f8f9066`**, on other such machines.

```sh
testbed measure HOST:7180... --model FILE --seed N --scenarios chat,decode-one,decode-all,prefill,interference OPTIONS
testbed measure HOST:8080 --peer --model FILE --seed N --scenarios chat,decode-one,decode-all,prefill OPTIONS
# moe:   --tokens 900 --decode-tokens 64, seeds 44 to 46
# dense: --tokens 360 --decode-tokens 32 --prefill-tokens 2000 --context 2048, which halves the traffic's lengths
```

| Chat, tokens/s per session | layerpool | llama.cpp RPC | Ratio | Goal |
| --- | --- | --- | --- | --- |
| `moe` Q8_0 | 19.4, 18.6, 20.6 | 1.96, 1.77, 2.16 | **9.9**, 10.5, **9.6** | 10 |
| `moe` Q4_K_M | 25.2, 23.5, 24.2 | 2.39, 2.04, 2.25 | 10.6, 11.5, 10.8 | 10 |
| `dense` Q8_0 | 4.63, 5.51, 5.96 | 0.480, 0.477, 0.455 | 9.6, 11.5, 13.1 | 5 |
| `dense` Q4_K_M | 8.55, 7.49, 7.06 | 0.690, 0.699, 0.720 | 12.4, 10.7, 9.8 | 5 |

`moe` Q8_0 misses its goal in two runs. One workstation was a slower VM than the other, and the planner [treated them as identical](../docs/placement.md).
A token also spent 7 to 10 ms on links.

layerpool computed 2.6 to 2.8 uncached prompt tokens per output token. The peer computed up to 11% more: its slots do not share a cache.

| Tokens/s, and the ratio to the peer | `moe` Q8_0 | `moe` Q4_K_M | `dense` Q8_0 | `dense` Q4_K_M |
| --- | --- | --- | --- | --- |
| Decode, one session | 48, 47, 39 | 41, 33, 44 | 7.2, 7.7, 8.0 | 13.4, 12.3, 12.3 |
| | 3.1, 5.0, 2.3 | 1.9, 1.9, 3.0 | 1.3, 1.5 | 2.1, 2.1, 2.1 |
| Decode, each of six | 27, 30, 31 | 33, 29, 33 | 6.9, 7.5, 6.9 | 12.7, 12.2, 10.9 |
| | 4.8, 6.4, 4.9 | 4.8, 4.3, 5.2 | 4.3 | 7.2, 6.6, 6.0 |
| Prefill of a long prompt | 1,207, 1,164, 1,311 | 1,406, 1,271, 1,424 | 301, 345, 347 | 204, 348, 297 |
| (goal: 10 in Q8_0, 5 in Q4_K_M) | 18, 17, 19 | 17, 16, 16 | 24 | 8.7, 16, 13 |
| Its busiest stage, % of the time (goal: 85) | **83**, 91, 88 | 86, 87, 86 | 93, 96, 94 | 97, 96, 97 |

For `dense`, the peer's runs in this table followed all of layerpool's, and fewer were made in Q8_0.

| `moe` Q8_0 | layerpool | llama.cpp RPC |
| --- | --- | --- |
| Chat, p99 gap | 77, 88, 67 ms | 4.8, 3.9, 4.3 s |
| Chat, median follow-up TTFT | 0.70, 0.54, 0.62 s | 5.0, 3.1, 4.5 s |
| p99 gap of five sessions beside a long prefill, over their usual median (goal: 3) | 1.9, 2.2, 2.1; Q4_K_M 2.6, 2.5, 2.2 | |

## The shaped studio on one machine

All 14 hosts in namespaces on 24 vCPUs of an otherwise idle AMD EPYC VM with AVX2 only, sharing 78 to 112 GB/s of memory bandwidth. Each run
formed a new cluster, which chose the six wired machines.

```sh
sudo testbed bench --model FILE --cores 0-23 --peer-directory LLAMA_CPP/bin --rounds 1 --seed N OPTIONS \
  --scenarios chat,decode-one,decode-all,prefill,interference --first-server-only decode-one,decode-all,prefill,interference
# moe:    --tokens 720 --decode-tokens 64, seeds from 21
# dense:  --tokens 240 --decode-tokens 32 --prefill-tokens 2000 --context 2048 --servers layerpool,llama-rpc, seed 31, no interference
# Q4_K_M: --extra-budget 40M, since its KV cache is as large as in Q8_0
```

| | `moe` Q8_0 | `moe` Q4_K_M | `dense` Q8_0 | `dense` Q4_K_M | Goal |
| --- | --- | --- | --- | --- | --- |
| **Chat, tokens/s per session** | 21.7, 16.9, 21.2 | 28.2 | 1.91 | 5.09 | |
| llama.cpp RPC | 1.89, 1.87, 1.87 | 2.17 | 0.484 | 0.872 | |
| Ratio | 11.5, **9.1**, 11.4 | 13.0 | **4.0** | 5.8 | `moe` 10, `dense` 5 |
| One llama-server on all 16 wired cores | 8.06, 7.14, 8.43 | 8.82 | | | |
| Ratio | 2.7, 2.4, 2.5 | 3.2 | | | 2 |
| Chat, p99 gap, ms (RPC: 3.4 to 8.6 s) | 41, 50, 41 | 28 | 778 | 202 | |
| Decode, one session, tokens/s | 70, 57, 54 | 96 | 6.0 | 11.5 | |
| % of the roofline | **43, 48, 35** | **37** | **38** | **40** | 75 |
| Decode, each of six, tokens/s | 32, 27, 30 | 42 | 6.4 | 10.1 | |
| % of the roofline | **51, 56, 50** | **48** | **41** | **38** | 75 |
| Prefill of a long prompt, tokens/s | 924, 707, 719 | 909 | 171 | 180 | |
| Its busiest stage, % of the time | **80**, 86, **79** | **79** | 95 | 89 | 85 |
| p99 gap beside a prefill, over the usual median | 2.2, 1.8, 1.5 | 1.7 | | | 3 |

Bold figures miss their goals. The host withheld CPU time in the two runs whose ratios miss: 49 s in all during the second `moe` run, and 304 s during
`dense` Q8_0, where a chat token took 380 ms of computation against 152 ms in the decode that followed. The other runs lost at most 20 s. Neither was repeated.

layerpool computed 2.6 to 2.7 uncached prompt tokens per output token with `moe` and 3.2 with `dense`, and llama.cpp RPC up to 11% more. A `moe` Q8_0 token of the
chat traffic spends 19 to 25 ms in computation, 7 to 9 ms in queues, 0.1 to 0.2 ms in wake-ups and 1.3 to 2.2 ms on links. A lone token
takes 13 to 16 ms of computation, where the whole roofline allows 6 to 8.

Small layers [explain part of `moe`'s miss in decode](decode-roofline.md). `dense` misses as far on this machine, although one process
[reaches 75 to 93% on Zen 5](../docs/engine.md). The kernels' single stream reads about three quarters of what this CPU can, and the roofline takes each
host's best sample; the rest of that gap is not explained.

On an otherwise nearly idle Zen 5 VM with AVX-512, at commit `7556bad`, `dense` Q8_0 with `--rounds 3` gave:

| | Tokens/s per session | |
| --- | --- | --- |
| Chat | 8.73, 7.59, 6.57 | 16.4, 11.4 and 11.7 times llama.cpp RPC (0.533, 0.668, 0.561) |
| Decode, one session | 13.2, 12.7, 11.4 | **59, 62, 57**% of the roofline |
| Decode, each of six | 9.94, 9.60, 9.43 | **54, 47, 49**% |

## The gain over the `baseline` tag

With `testbed bench --baseline-binary` on the shaped studio, and `testbed measure --binary` on the separate machines.

| Chat | layerpool | Baseline | Ratio |
| --- | --- | --- | --- |
| Shaped studio, `moe` Q8_0, tokens/s per session | as above | 12.1, 11.2, 13.9 | 1.79, 1.51, 1.53 |
| Its p99 gap, ms | as above | 137, 143, 107 | |
| Its median follow-up TTFT, s | 0.83, 1.35, 1.49 | 1.23, 1.17, 1.28 | |
| Its p95 TTFT, s | 2.9, 2.6, 3.5 | 2.3, 2.1, 1.7 | |
| `dense` Q8_0 on 9 shared AVX-512 cores (`--core-divisor 2 --context 2048 --tokens 360`) | 3.44 | 2.40 | 1.43 |
| Separate machines, `moe` Q8_0 | as above | 16.5, 14.5, 15.0 | 1.18, 1.28, 1.38 |

In the first run the baseline's plan included a laptop. Prompts yield more to decoding than in the baseline, so the first token of a turn often comes later.

## Shard transfer and loading

`sudo testbed placement --model moe.gguf transfer` on the AVX2 machine, with four cores at each end:

| | MB/s | Share of the limit (goal: 85%) |
| --- | --- | --- |
| Transfer at 1 Gbit/s | 119 | 95% of the link |
| Transfer at 10 Gbit/s | 1,180 | 94% of the link |
| Load with a cold page cache, verifying and repacking | 3,117, 3,672, 3,764 | 102, 106, 113% of a plain read into new memory, alternating |

On 8-core VMs that share their CPUs and return free memory to the host, the transfer reached only 65 to 81% of 10 Gbit/s, and 46% on six cores beside compilers, at earlier commits.

## Wi-Fi

```sh
sudo testbed load --fleet fleets/lossy-hop.toml --model tiny.gguf --context 512 --extra-budget 20M --users 2 --tokens 1000 --seed N
```

With one of three stages on Wi-Fi (2% loss, a round trip of about 10 ms), the p99 gap was 54, 68 and 67 ms. With a cable in its place
it was 44, 39 and 64 ms. The goal allows 40 ms more for each of the two Wi-Fi hops.

## The machine's owner

One node served `moe` to six users on four cores, while `openssl speed -elapsed -multi N -seconds 4 -bytes 16384 sha256` ran on the
same cores. The job's figures are shares of its run alone; the goal is 90%. Without a job, the node delivered 380 to 730 tokens in that time.

| The job | Its speed, % | The node's tokens |
| --- | --- | --- |
| Four processes, in the node's session | 101, 99, 104 | 15, 18, 6 |
| Four processes, in another session (`setsid`) | 110, 98, 102 | 12, 18, 21 |
| Two processes, in another session | 99, 99, 99 | 126, 114, 156 |
| One process, in another session | **81**, 104, 102 | 324, 414, 507 |

The machine was shared, as the 110% shows; the 81% did not repeat. In another control group, four processes kept 92 to 99% at commit `f8f9066`.

Every stream of the chain waits for such a stage, until the planner [moves its layers](../docs/placement.md) after about five minutes. `layerpool pause` takes the machine out of the chain at once.

## Agreement with llama.cpp

```sh
LLAMA_CPP_DIRECTORY=DIR LAYERPOOL_TEST_MODELS=A.gguf:B.gguf LAYERPOOL_TEST_TEXT=TEXT \
    cargo test -p layerpool-engine --test llama_cpp -- --nocapture
```

Both programs score the same tokens of the same file. The divergence is Kullback-Leibler's, per position. The figures are
against llama.cpp build 11669.

`llama` (with Llama 3 RoPE scaling), `qwen2`, `qwen3`, `qwen3moe`, `granitemoe` and `deepseek2` are each checked on a small seeded
file. **`qwen2`, `qwen3`, `qwen3moe` and `deepseek2` have never run on real weights.**

| Small seeded files | Median divergence: limit | Largest measured | Mean: limit | Largest measured |
| --- | --- | --- | --- | --- |
| F32 | 1e-5 | 1.6e-6 | 1e-3 | 4.3e-4 |
| Q8_0 | 2e-2 | 7.8e-3 | 5e-2 | 2.7e-2 |

Other files must be within 1% in perplexity, over 48 chunks of 512 tokens. The text was `usr_02.txt` to `usr_09.txt` of Vim 9.0.

| File | Perplexity | llama.cpp | Mean divergence |
| --- | --- | --- | --- |
| SmolLM2-360M-Instruct Q8_0 | 8.619 | 8.612 | 0.003 |
| SmolLM2-360M-Instruct Q4_K_M | 8.783 | 8.796 | 0.004 |
| granite-3.1-1b-a400m-instruct Q4_K_M | 9.033 | 9.053 | 0.010 |
| `synthetic:tiny` | 492.0 | 491.4 | 0.001 |
| `synthetic:moe` | 536.4 | 530.8 | 0.119 |

**`moe` misses the limit on this text, by differing 1.06%.** Rounding selects another expert somewhere in its 96 random layers;
llama.cpp with `-fa on` and `-fa off` also diverges by 0.12 ([journal](engine-decode.md#comparing-with-llamacpp)).

## Speed of one process

The machines were virtual, on shared AMD EPYC (Zen 5) hosts whose speed changes twofold between runs. Ratios are
measured side by side and are the more reliable figures. [numerics.md](../docs/numerics.md) has each matrix kernel by itself.

```sh
cargo build --release -p layerpool-engine --example benchmark
target/release/examples/benchmark --model MODEL --threads 2,4 --depth 1024 --sessions 1,6 --prefill 128
```

It prints tokens per second, the bytes read per second as a share of the best plain read by as many threads, and the time predicted from
`measure_speed` over the measured time. At commit `a8fb5f9`, `dense` Q8_0 decoded 15 to 20 tokens/s on four threads, at 75 to 93% of that read (nine runs
with `--threads 4 --sessions 1`). `moe` stays further below it, [because its layers are so small](decode-roofline.md) that passing data between
cores takes a quarter of their time.

### Attention against its roofline

```sh
cargo run --release -p layerpool-roofline --example kernels -- --only attention [--head-width 128 --heads 4,8]
```

One core at 32,768 positions that no cache holds; prefill is 64 rows. The roofline is the slower of reading the cache once and of
the 16-bit multiplications alone, so exponentials count as no work. The target is 60%. Each cell has the median and the range of five runs at commit `55df319`
on a shared Zen 5 host.

| Head size | Query heads for each KV head | AVX-512: decode | Prefill | AVX2: decode | Prefill |
| --- | --- | --- | --- | --- | --- |
| 64 | 4 | 78% (75-88) | 61% (60-67) | 80% (69-85) | 63% (62-73) |
| 64 | 8 | 75% (67-86) | 61% (58-66) | 62% (60-78) | 72% (63-74) |
| 64 | 12 | 71% (58-81) | 63% (59-67) | 63% (59-68) | 64% (51-70) |
| 64 | 16 | 61% (58-81) | 67% (56-68) | 61% (58-67) | 69% (63-77) |
| 128 | 4 | 72% (70-83) | 71% (70-77) | 79% (64-91) | 73% (60-96) |
| 128 | 8 | 81% (74-86) | 70% (68-79) | 68% (62-72) | 71% (69-91) |

`moe` has 12 heads of size 64. With that size **the margin is smaller than the effect of the host's load**: AVX-512 prefill reaches 67% in quiet
minutes and as little as 44% in busy ones, and the same kernel had medians of 59% on busier hosts ([journal](kernels-attention.md#further-attempts-none-kept)).
On Zen 3 with AVX2 and heads of size 64, three runs gave 66 to 68% in prefill. Decode reached 62 to 65% with 12 or 16 heads, and **missed with 8 (59 to 60%)
and with 4 (57%)**.

### Against llama-bench

```sh
scripts/compare-llama-bench target/release/examples/benchmark LLAMA_CPP_DIRECTORY avx512 2 MODEL...
```

Two threads, a 256-token prompt and decode at a short context; medians of three alternating runs. Each cell is the engine's
tokens per second, then the median ratio to llama.cpp. The targets are 1.5 in prefill and 1 in decode. Both instruction sets ran at
the same time, on two vCPUs each of a busy Zen 5 machine, at commit `a8fb5f9` (the last three SmolLM2 rows with AVX2 at `55df319`).

The peer is Debian's build 11669, which lacks the LLAMAFILE matrix kernels, so its prefill is weak for the types that it does not
repack. The files were made from the publishers' BF16 weights with `llama-quantize`, granite's single types with `--pure`.

| Model | Prefill, AVX-512 | Decode, AVX-512 | Prefill, AVX2 | Decode, AVX2 |
| --- | --- | --- | --- | --- |
| SmolLM2-360M BF16 | 176 (1.8x) | **28 (0.95x)** | 273 (3.5x) | 34 (1.1x) |
| SmolLM2-360M F16 | 391 (6.4x) | 45 (1.1x) | 301 (6.2x) | 64 (2.1x) |
| SmolLM2-360M F32 | 380 (6.4x) | 24 (1.4x) | 231 (5.3x) | 27 (1.4x) |
| SmolLM2-360M Q4_K_M | 1232 (9.4x) | 87 (1.9x) | 487 (4.8x) | 109 (2.2x) |
| SmolLM2-360M Q8_0 | 1071 (8.3x) | 77 (1.5x) | 341 (2.6x) | 91 (1.8x) |
| granite 1B IQ4_NL | 377 (4.0x) | 50 (1.2x) | 174 (3.1x) | 50 (1.7x) |
| granite 1B IQ4_XS | 709 (4.2x) | 80 (2.0x) | 248 (2.2x) | 58 (1.8x) |
| granite 1B Q2_K | 347 (3.0x) | 97 (1.3x) | 238 (2.3x) | 67 (1.9x) |
| granite 1B Q3_K | 596 (4.3x) | 89 (3.4x) | 237 (1.9x) | 63 (2.1x) |
| granite 1B Q4_0 | 635 (6.7x) | 67 (1.6x) | 244 (2.9x) | 103 (2.5x) |
| granite 1B Q4_1 | 469 (6.5x) | 65 (1.8x) | 223 (2.9x) | 60 (1.7x) |
| granite 1B Q4_K | 525 (5.8x) | 81 (2.1x) | 359 (3.2x) | 69 (1.6x) |
| granite 1B Q4_K_M | 417 (2.8x) | 58 (1.3x) | 198 (2.1x) | 43 (1.3x) |
| granite 1B Q5_0 | 557 (7.1x) | 75 (2.2x) | 182 (4.5x) | 59 (2.4x) |
| granite 1B Q5_1 | 440 (6.3x) | 56 (1.4x) | 171 (3.8x) | 32 (1.4x) |
| granite 1B Q5_K | 570 (3.3x) | 70 (2.0x) | 332 (1.9x) | 85 (2.2x) |
| granite 1B Q6_K | 488 (3.4x) | 55 (1.6x) | 343 (2.2x) | 83 (1.8x) |
| granite 1B Q8_0 | 572 (7.8x) | 43 (1.2x) | 302 (2.9x) | 60 (1.9x) |

The cell that misses its target was repeated once, and gave 1.06x.

## With background prefill

The shaped studio on 24 vCPUs of 32-vCPU AMD EPYC VMs with AVX2. Servers alternated with seeds 21 to 23, each run with new data directories.
`user` now separates cache scopes, so the script caches system prompts for each user before the timing. Uncached tokens then differed by under 1% between builds.

### Commit `fe986aa` against `4ac58ba`

```sh
sudo testbed bench --model FILE --cores 0-23 --rounds 1 --seed N --servers baseline --baseline-binary EITHER_BUILD \
  --scenarios chat,decode-one,prefill OPTIONS
# moe:   --tokens 1440 --decode-tokens 64 --prefill-tokens 1500
# dense: --tokens 420 --decode-tokens 24 --prefill-tokens 800 --context 2048
```

| Q8_0 | `moe`, new | `moe`, old | `dense`, new | `dense`, old |
| --- | --- | --- | --- | --- |
| Chat, tokens/s per session | 16.8, 12.2, 13.2 | 19.5, 17.7, 12.4 | 3.36, 2.34, 2.35 | none, 2.94, 2.44 |
| Ratio (goal: 0.95) | **0.86, 0.69**, 1.07 | | none, **0.80**, 0.96 | |
| p99 gap, ms | 75, 119, 96 | 42, 56, 108 | 365, 577, 620 | none, 373, 591 |
| p50 TTFT, s | 0.95, 1.18, 1.17 | 1.09, 1.07, 1.45 | 1.65, 1.60, 2.01 | none, 1.78, 1.96 |
| p95 TTFT, s | 2.1, 6.0, 4.2 | 3.5, 5.2, 6.3 | 5.6, 9.5, 4.9 | none, 8.7, 7.8 |
| A chat token's computation, ms | 27, 40, 37 | 22, 25, 35 | 219, 309, 342 | none, 235, 312 |
| Its queueing, ms | 16, 20, 20 | 8, 11, 15 | 14, 19, 18 | none, 13, 18 |
| Decode, one session, tokens/s | 61, 41, 43 | 57, 53, 40 | 5.7, 4.0, 5.5 | none, 6.4, 5.4 |
| Prefill, tokens/s | 795, 711, 633 | 743, 657, 512 | 133, 109, 142 | none, 164, 162 |
| CPU time withheld by the host, s | 2, 4, 1 | 0, 2, 36 | 15, 44, 2 | 0, 1, 5 |

The host slowed by a third during these runs, so they cannot resolve 5%. Every `moe` answer equalled its build's reference. A timeout of 170 s
was too short for `dense`: it ended the old build's first run before any result, for an unknown reason, and **all three reference checks of the new build**.

**`moe` misses the goal.** Its tokens queue longer in every pair, and also on the quieter host below. A lone token takes the same computation
(14.7 and 14.8 ms in the first pair), so attention at short contexts is an unlikely cause. The scheduling of prompts beside decode rows is the
likely one: first tokens mostly come sooner. At `4ac58ba` prompts got 0.3 times the decode time for each row of the batch limit, up to 1. Their last 256 rows
always get 1 at `fe986aa`, and all rows since `c14b218`. No run isolated it, or page storage.

### Commit `e85218b` against llama.cpp RPC and the `baseline` tag

The peer is Debian's llama.cpp, with its CPU backends rebuilt with `-DGGML_LLAMAFILE=ON` for the fast prefill kernels.

```sh
sudo testbed bench --model moe.gguf --cores 0-23 --rounds 1 --seed N --scenarios chat --tokens 600 \
  --servers SERVER [--peer-directory LLAMA_CPP/bin] [--baseline-binary FILE]
```

| `moe` Q8_0, 10 to 12 requests | layerpool | llama.cpp RPC | `baseline` |
| --- | --- | --- | --- |
| Chat, tokens/s per session | 15.7, 15.6, 17.2 | 1.94, 1.86, 1.97 | 13.9, 13.7 |
| layerpool's ratio (goal for RPC: 10) | | **8.1, 8.4, 8.7** | 1.13, 1.14 |
| p99 gap, ms | 77, 79, 81 | 4,050, 3,260, 3,350 | 96, 99 |
| p50 TTFT, s | 1.35, 0.77, 0.88 | 9.3, 4.7, 10.2 | 1.00, 0.89 |
| p95 TTFT, s | 1.6, 2.2, 1.8 | 9.3, 12.5, 10.2 | 1.9, 2.2 |
| A token's computation, ms | 25, 25, 24 | | 42, 44 |
| Its queueing, ms | 16, 18, 14 | | 7, 8 |
| CPU time withheld by the host, s | 3, 14, 3 | 0, 0, 0 | 0, 29 |

Both builds' answers equalled their references. The peer computed up to 5% more prompt tokens. The benchmark's time limit ended the baseline's third run.

### One stage of real layers, by thread count

One run at `e85218b`:

```sh
cargo build --release -p layerpool-engine --example benchmark
target/release/examples/benchmark --model synthetic:studio,layers=4 --threads 1,2,4,8,16,32 --sessions 1 --prefill 512
```

| Threads | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| Decode, tokens/s | 6.8 | 12.4 | 21.8 | 26.0 | 35.7 | 36.7 |
| GB/s | 18 | 33 | 58 | 69 | 95 | 98 |
| % of a plain read by as many threads | 63 | 63 | 64 | 70 | 94 | 90 |
| Prefill, tokens/s | 47.5 | 93.2 | 188 | 348 | 582 | 860 |
| GOP/s | 152 | 298 | 600 | 1,115 | 1,864 | 2,752 |
