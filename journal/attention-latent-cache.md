# One copy of DeepSeek's compressed KV

## The problem

The latent vector is both key and value. An instruction sums over the four bytes of a word, which must be four dimensions for scores and four positions for values.
So it was stored in two layouts, in 2,182 bytes for each position and layer.

## Options

| Option | Bytes | Result |
| --- | --- | --- |
| Two layouts without residuals (commit 15af76b) | 1,158 | logit errors of 9 to 37% |
| Heads in the lanes, and the cache broadcast | 1,156 | not built: a broadcast word still has to hold four positions |
| Transposing for each tile of queries | 1,156 | not built: we had estimated half more time |
| **Chosen:** transposing for each block of up to 84 queries | 1,156 | below |

The estimate assumed the old order of positions in a word. With four *adjacent* positions, 16 bytes of a key line are a 4 x 4 block, and one byte shuffle turns
them into 16 bytes of a value line. A block now computes the weights of all its queries first, and then takes one panel of 64 dimensions at a time, so the transposed codes take 16 KB.

Values thereby have the keys' Hadamard transform, which is inverted once on each head's result.

## Results

With 128 heads, the function that contains the transposition takes 6% of attention's time. Together with [the other changes](attention-long-context.md), a decode at
8,000 positions runs 1.11 to 1.26 times as fast as with two copies on AVX-512, and 1.24 to 1.31 times on AVX2. With 16 heads it is 1.16 times. At 320 positions it is 1.10 and 0.97.

| Error on random weights | Two copies | One |
| --- | --- | --- |
| Logits against Transformers, seven DeepSeek cases, 300 tokens | 0.24 to 0.78% | 0.22 to 0.42%; lower in six |
| The same at positions 512 to 1,000, which have 8-bit chunks | 7.7 to 17% | 5.9 to 13%; lower in all |
| Median divergence from llama.cpp, F32 | 3.1e-7 | 3.2e-7 |

In the seventh case the error jumps at position 82, as it does when rounding selects another expert. The same moved `minimax_m2 defaults` from 0.17 to 1.6%.
