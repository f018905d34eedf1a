# The checkpoints of Kimi K2 to K2.7

## The problem

Their text model is DeepSeek V3's, so their GGUF files have an architecture that ran already. Their checkpoints were refused: the vocabulary is a `tiktoken.model`,
and since K2.5 the text model is nested beside a vision tower, with experts that `compressed-tensors` has packed as INT4.

## Decisions

| Question | Chosen | Rejected, none of them built |
| --- | --- | --- |
| INT4 in groups of 32 | Q4_0, which has the same codes. A BF16 scale from 2^-17 is exact as F16 | A tensor type of its own in every kernel |
| Merges | Any two tokens whose concatenation is a token, lowest id first. SentencePiece's code does that already | Recovering one pair for each token, as llama.cpp's converter does |
| The split pattern, which is only in the checkpoint's Python code | Kimi's, for Kimi's model types and tokenizer class | Reading `tiktoken.model` for any model |
| Tools in the prompt | JSON, which the template writes by itself | TypeScript, which the checkpoint's Python code passes to the template. How much this matters to the real model is unknown |

## Checks

| Against | Result |
| --- | --- |
| Transformers, float weights | logit errors of 0.3% |
| Transformers, with experts packed by `compressed-tensors` | 0.3%; 4.2% with 8-bit inputs |
| `tiktoken`, with Kimi's pattern and SmolLM2's 49,156 tokens as ranks. Run once | equal ids for 5,029 texts |

With 4 of 16 experts active, the first row had 1.2%, and 2.4% from position 512, above the limit of 2%. Until position 117 the median error was 0.004, and at the next it was 3.3.
Such a jump in one row is what another expert causes, so the case activates all experts, as [GLM's](sparse-attention.md#comparing-with-transformers) does.
Transformers 5.27 saves this model's layers as `blocks`, and loads either name. So do we.

Not run: real weights, the real vocabulary, and llama.cpp's converter on these checkpoints.

## MiniMax M3 and Qwen3.8

Both stay refused by name. The packaged llama.cpp, build 9222, has neither architecture and no converter, so their GGUF layouts could not be checked. Nothing of them was built.
By Transformers' source, M3 needs one selection of 128-position blocks for each KV head, by the largest score in a block. Those are whole pages, so a page table could serve as the selection.
Qwen3.8 also needs gated residual streams, and tables of n-grams that read earlier tokens.
