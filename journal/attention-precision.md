# 8-bit attention for distant positions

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
- Two byte planes, the second read on demand, take a quarter less memory, but the sum then fits 31 bits only with a coarser query than before.
- **Chosen:** keys are stored in both widths and values in 8 bits, which is as many bytes as before (518 for 516). Each query compares its scale with the
  chunk's largest key scale, and takes the 16-bit keys if the standard error would pass about 0.08. By the norms of the run above, about 1% of SmolLM2's pairs do.

DeepSeek's key is a normalized latent vector and a small rotary part. The latent is stored in 8 bits in each of the two layouts that the products need, and the rotary part
in 16 bits with its own scale: 1,158 bytes for a position instead of 2,180. That is the size of one 16-bit copy, which would have needed a transposition for each page.
It has no 16-bit fallback, and has run on random weights only.

## Results

Perplexity over 8,000 tokens of two texts (licences; design notes), with the `evaluate` example, before and after:

| Model | Licences | Notes |
| --- | --- | --- |
| SmolLM2-135M-Instruct | 12.204, 12.204 | 46.353, 46.367 |
| granite-3.1-1b-a400m-instruct | 1.5882, 1.5927 | 30.056, 30.033 |

The price shows on random data, where all the weight is in distant chunks: the relative error of a result rose from under 0.1% to 3.1%, and to 0.4% without distant chunks.
The tests' bounds rose with it.

One Zen 5 core on cold pages, in GOP/s, from the quiet ones of alternating runs:

| | AVX-512 before, after | AVX2 before, after |
| --- | --- | --- |
| 12 heads of 128, 16k positions: prefill | 265, 394 | 115, 119 |
| The same: decode | 233, 327 | 112, 113 |
| DeepSeek's 128 heads, 8k positions: decode | 257, 441 | 110, 129 |
| 12 heads of 64: decode at 320 positions; at 1,024 | 160, **121**; 188, **170** | 85, 80; 98, 91 |

We had computed 1.75 times for prefill and got 1.5. The products now run at their peak, and take only 58% of the time. AVX2 needs two multiplications for an 8-bit product, so it
gains nothing. Short contexts lose, because values are widened to 16 bits for each tile, and the prefetch schedule that had been tuned for them is now a general one.

Looking up the next region to prefetch inside the inner loop halved the decode rate. It now happens once for each panel.
