# Qwen's GGUF files omitted NFC, and latent norms used another epsilon

Id: KB24. Status: fixed.

**Found by** a model-run reading of the journal, which had left both as llama.cpp has them.

**How it showed.** A letter with a combining accent got other token ids than Qwen's own tokenizer gives. A DeepSeek-style
model whose `rms_norm_eps` is not 1e-6 differed from Transformers. DeepSeek V3 itself has 1e-6.

**Cause.** GGUF has no key for the normalizer. Transformers constructs the two latent norms without the configured epsilon.

**Fix.** The `qwen2` and `deepseek-r1-qwen` pre-tokenizers imply NFC. The flag is in the metadata's extension, so the weights
are not hashed again. The latent norms use 1e-6, which is in the extension too if the configured epsilon differs.

**Cost.** Each Qwen GGUF model gets another hash, and is reloaded in place once. If its file is gone, it keeps llama.cpp's
ids. A latent model with another epsilon is reloaded too, or [corrected in its stored metadata](former-defaults.md). A first version made 1e-6 a constant of the engine. That needed a new numerics
version, which discarded every model's stored pages, and was withdrawn.

**Tests.** `qwen_gguf_composes_characters_as_its_published_tokenizer_does` in crates/model/src/tests/architectures.rs, and
`latent_norms_ignore_the_configured_epsilon` in crates/engine/tests/exactness.rs.
