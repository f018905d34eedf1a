# The baseline

Tag `baseline` is commit `3bcd3d8dd1995032dcb91ae5bcc3f9ca695876cf`: the first version that served the studio end to end.
It already had SIMD kernels, layer-by-layer scheduling and the prefix cache, and its stages batched whatever waited.

## Figures

`testbed bench --model moe.gguf --cores 0-23 --rounds 1 --binary BINARY`, 3,000 tokens, on an otherwise idle VM with 32
vCPUs of an AMD EPYC of family 25 (AVX2), alternating with commit `97cd6af`. Every request equalled the reference.

| | Baseline, three runs | `97cd6af`, three runs |
| --- | --- | --- |
| Chat, tokens/s per session | 11.0, 13.9, 13.3 | 12.9, 11.9, 12.8 |
| Chat, p99 gap, ms | 154, 123, 141 | 106, 121, 112 |
| Chat, median follow-up TTFT, s | 1.16, 0.99, 0.83 | 1.07, 1.36, 1.05 |
| Decode, one session, tokens/s | 27.1, 42.8, 39.7 | 39.1, 27.7, 41.1 |
| Decode, each of six | 17.3, 24.6, 24.8 | 24.3, 18.9, 25.0 |
| Prefill of 2,048 tokens, tokens/s | 569, 643, 648 | 818, 709, 796 |
| Start until serving, s | 36, 16, 15 | 25, 27, 25 |

The baseline's first plan put two layers on a laptop, which added 15 to 20 ms to every token.

## Gain since

At first the main number did not move beyond the noise on this kind of machine: `49219a6` gave 13.5, 13.5 and 13.9 in shorter runs
on another such VM, and the p99 gap fell by a fifth. On separate machines the batch limit of `batching.md` alone gained about a quarter.

At `f8f9066`, side by side and with the same requests ([benchmark.md](benchmark.md)), `moe` runs 1.6 to 1.8 times as fast as the
baseline on separate machines, with a quarter of its p99 gap. [docs/performance.md](../docs/performance.md) has the runs.

The numerics version changed after the baseline, so each build is compared with its own reference.
