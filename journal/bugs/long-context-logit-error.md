# Logits are less accurate beyond position 512

Id: KB22, KB54. Status: open.

**Found by** model-run comparisons with Transformers. The documented check had only 300 tokens.

**How it shows.** On 27 random models, the median of each position's largest logit error is 0.01 to 0.4% of the logits' deviation
before position 300, except for 1.6% in MiniMax with default settings. At positions 512 to 1,000 it is 3 to 16%, except for 0.3% in
one Granite case. The limit is 2%. On random F32 weights that is up to 2.6 times llama.cpp's error. On real SmolLM2 and Granite
weights the divergence from Transformers is 0.9 to 1.2 times llama.cpp's. No real DeepSeek, Kimi, Qwen, GLM or MiniMax weights were run.

**Cause.** Attention has 8 bits in the chunks between the first and the query's own; see [attention-precision.md](../attention-precision.md).
MiniMax's error at short contexts rose when the matrix inputs became narrower.

**Why it is open.** No fix was built. Wider operands would slow long contexts and change the numerics version, and so every seed's
output and every stored page.

**Tests.** `attention_is_as_accurate_beyond_position_512_as_before_it` in crates/kernels/tests/kernels/attention.rs, which is expected
to fail: 1.8% against 0.08%. `compare_with_peers.py logits --long-context`, which CI does not run, fails for 26 of the 27 models.
