# Logits are less accurate beyond position 512

Id: KB22, KB54. Status: fixed.

**Found by** model-run comparisons with Transformers. The documented check had only 300 tokens.

**How it shows.** On 27 random models, the median of each position's largest logit error is 0.01 to 0.4% of the logits' deviation
before position 300, except for 1.6% in MiniMax with default settings. At positions 512 to 1,000 it is 3 to 16%, except for 0.3% in
one Granite case. The limit is 2%. On random F32 weights that is up to 2.6 times llama.cpp's error. On real SmolLM2 and Granite
weights the divergence from Transformers is 0.9 to 1.2 times llama.cpp's. No real DeepSeek, Kimi, Qwen, GLM or MiniMax weights were run.

**Cause.** Attention has 8 bits in the chunks between the first and the query's own; see [attention-precision.md](../attention-precision.md).
MiniMax's error at short contexts rose when the matrix inputs became narrower.

**Fix.** [Every chunk has 16-bit operands](../attention-16-bits.md). The errors at positions 512 to 1,000 are now at most 0.8%.

**Tests.** `attention_is_as_accurate_beyond_position_512_as_before_it` in crates/kernels/tests/kernels/attention.rs: 0.03% against 0.04%, where it was 1.8% against 0.08%.
`compare_with_peers.py logits --long-context` passes for all models, in CI.
