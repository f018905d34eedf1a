# 8-bit attention for distant positions

This design was [withdrawn](attention-16-bits.md).

## The problem

On the studio's real layers, attention was two thirds of a 30,000-token prefill, and added 97 ms to each token decoded at that
context. The 16-bit kernel ran at about 70% of its own peak ([kernels-attention.md](kernels-attention.md)), so only narrower codes could gain much.

## Where precision matters

Before writing a kernel we rounded each operand in PyTorch. SmolLM2-135M-Instruct in F32, 1,024 tokens, mean Kullback-Leibler divergence
over the last 512. For scale, quantizing the matrix inputs for Q8_0 costs 0.003.

| Rounded | Divergence |
| --- | --- |
| Queries and keys to 8 bits | 0.00022 |
| The same after a Hadamard transform | 0.00008 |
| Values to 8 bits; after a Hadamard transform | 0.00003; 0.00001 |
| Values, and weights to 7 bits with a scale for 64 positions; for 256 | 0.00019; 0.00103 |
| The same, with exact weights in the first block and the query's own | 0.00008; 0.00011 |
| A scale for 256, with exact weights in each block whose sum is below six times its maximum | 0.00007, but 63% of blocks are exact |

We had expected the keys to be the risk. The weights are, and nine tenths of their error came from two blocks: the one with the first token and
the most recent one. So those two chunks keep 16-bit weights, and the *distant* chunks between them use 8-bit products with one scale. The rule depends on
positions alone, and so changes no bit between batches or placements.

## Keys that 8 bits cannot hold

A score's error grows with the product of the two norms. Models with key biases, such as Qwen2, are reported to have key elements in the hundreds, where we compute
errors of several nats, and we had no such weights to test.

- A list of architectures that keep 16 bits would be a guess, and silent where it is wrong.
- Keys in both widths and values in 8 bits take as many bytes as before. We built that (commit 5c5df5c), and perplexity did not move. But 8-bit values raised the
  median divergence from llama.cpp on small F32 models from 2e-6 to as much as 6e-4, which blunts the test that checks each architecture.
- **Chosen:** every code is a byte and a residual byte, in separate sections. Distant chunks read only the first, and the others widen both to 16 bits.
  Each query compares its scale with the
  chunk's largest key scale, and takes the residuals if the standard error would pass about 0.08. By the norms of the run above, about 1% of SmolLM2's pairs do.

DeepSeek's key is a latent vector and a rotary part of another magnitude, so each has its own scale. We first stored the latent without residuals, in the two layouts that
the products need: 1,158 bytes for a position, the size of one 16-bit copy (commit 15af76b). On random weights the logit error against Transformers rose from under 1% of their
deviation to between 9 and 37%, and we had no real weights to show that harmless. So it got residuals too, and took 2,182 bytes until it was
[stored once](attention-latent-cache.md).

## Results

Perplexity over 8,000 tokens of two texts (licences; design notes), with the `evaluate` example, before and after:

| Model | Licences | Notes |
| --- | --- | --- |
| SmolLM2-135M-Instruct | 12.204, 12.208 | 46.353, 46.386 |
| granite-3.1-1b-a400m-instruct | 1.5882, 1.5879 | 30.056, 30.000 |

The price shows on random data, where all the weight is in distant chunks: the relative error of a result rose from under 0.1% to 3.1%.
That test's bound rose with it.

One Zen 5 core on cold pages, in GOP/s, medians of three alternating runs:

| | AVX-512 before, after | AVX2 before, after |
| --- | --- | --- |
| 12 heads of 128, 16k positions: prefill | 305, 498 | 143, 160 |
| The same: decode | 282, 417 | 140, 157 |
| DeepSeek's 128 heads, 8k positions: decode, before its residuals | 323, 512 | 138, 165 |
| 12 heads of 64: decode at 320 positions; at 1,024 | 211, **109**; 230, **184** | 107, **79**; 119, 104 |

We had computed 1.75 times for prefill and got 1.6. The products now run at their peak, and take only 58% of the time. AVX2 needs two multiplications for an 8-bit product, so it
gains little. Short contexts lose about 4 µs for each KV head and layer, because codes are widened to 16 bits for each tile, and the prefetch schedule that had been tuned for them is now a general one.

Looking up the next region to prefetch inside the inner loop halved the decode rate. [Later work](attention-long-context.md) replaced the prefetch, the widening and the 7-bit weights.
