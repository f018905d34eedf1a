# IQ1 to IQ3 and MXFP4

## Problem

Popular quantizations of the largest models store experts as indices into codebooks of 256 to 2,048 entries. Our kernels
have one matrix row in each lane, so each lane needs another entry. People choose these types because memory is short.

## Options

| Option | Memory | Result |
| --- | --- | --- |
| Expand to fixed-width codes at load | 22% (IQ3_S) to 55% more, computed | Not built. It would run like Q2_K, 2.5 to 6 times as fast for one row in cache |
| Keep the indices; expand 32 rows by 256 columns into the first-level cache (chosen) | The file's size | Below. Seven types share four sets of tiles, and a batch expands once |

An entry is 16 bits of levels. One byte shuffle turns a level and a sign into a code. IQ1's offset of one eighth is
treated as a sign with its own table, so all dot products stay integers. The eighth sign bit of three types is recomputed
as a parity, since storing it costs up to 6%. MXFP4 is IQ4_NL with another table and a one-byte scale; scales below
2^-126 are zero. The codebooks cannot be computed, and come from a crate that holds only those constants.

Billions of weights a second for one input row, a matrix in the second-level cache, one Zen 5 core, best of many calls:

| Lookup | AVX-512 IQ1_S | IQ2_XXS | IQ3_XXS | AVX2 IQ1_S | IQ2_XXS | IQ3_XXS |
| --- | --- | --- | --- | --- | --- | --- |
| A whole block first: `vpermi2w` trees up to 1,024 entries, else scalar loads | 19.3 | 43.6 | 30.2 | 14.0 | 14.2 | 9.6 |
| A tree for 2,048 entries; `vpgatherdd` on AVX2 | 17.0 | | | 11.6 | 12.1 | 8.0 |
| Lookups two steps ahead of the expansion (chosen) | 20.4 | 51.3 | 32.7 | 17.6 | 17.0 | 10.0 |
| The same without bounds checks | 20.9 | | | 17.2 | 16.9 | 10.0 |

Wrong guess: the first timings were a third of these, and the design looked slow. Q2_K was as slow. In the development
profile `bytemuck` had debug assertions, whose overlap check was inlined into every vector load. Disabling them made
Q2_K four times as fast in that profile.

## Against llama-bench

`scripts/compare-llama-bench` with one thread, the development profile, llama.cpp 0.7.0 with its LLAMAFILE kernels, and
8 layers of `dense` with random blocks. Each cell is the median of three alternating ratios. The machine was fully loaded,
and rates varied by a factor of two between runs, so the ratios are rough. Another process shared the core during the AVX2 runs.

| Type | AVX-512 prefill | Decode | AVX2 prefill | Decode |
| --- | --- | --- | --- | --- |
| IQ1_M | 1.37 | 1.07 | 1.34 | 0.84 |
| IQ1_S | 1.37 | 1.24 | 1.67 | 0.84 |
| IQ2_S | 1.44 | 1.04 | 0.94 | 0.92 |
| IQ2_XS | 1.34 | 1.88 | 0.95 | 0.77 |
| IQ2_XXS | 1.57 | 2.63 | 1.41 | 1.13 |
| IQ3_S | 1.26 | 2.21 | 1.13 | 0.68 |
| IQ3_XXS | 1.34 | 2.47 | 1.00 | 0.54 |
| MXFP4 | 2.59 | 1.37 | 2.12 | 1.69 |

Decode of a single row with AVX2 is slower than the peer's, most of all for IQ3, which has twice the lookups. The likely
cause is that each entry passes through memory, where the peer inserts it into a register. That is the next thing to try.

## Correctness

Dequantized weights of all 23 types equal those of the `gguf` Python package on 2 million random weights each. Scalar,
AVX2, AVX-VNNI, AVX-512 and emulated NEON give equal bits. On a layer that llama.cpp quantized, the mean divergence from
its output is at most 0.0004, as for Q8_0.
