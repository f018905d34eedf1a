# Settings of embedding models were ignored

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G34.

**How it showed.** With a default prompt, vectors had a cosine similarity of 0.72 to those of sentence-transformers. `truncate_dim`, the length that version 6 saves, and `do_lower_case` of `tokenizer_config.json` had no effect.

**Cause.** The reader opened neither `config_sentence_transformers.json` nor `tokenizer_config.json`.

**Fix.** The length and the normalizer follow `tokenizer_config.json`, as in Transformers. A default prompt that is not empty, a smaller `truncate_dim`, another task, overriding arguments and `is_decoder` are refused by name. Applying a prompt would be a feature: it also needs pooling without the prompt's tokens.

**Cost.** Such a model is now refused. If it was added earlier, its files no longer supply it: status says so, and its requests wait and then get 503. A model-run tester showed that it keeps its former vectors if the shards exist elsewhere; status then warns about its source. A model with an ignored length or letter case keeps those until `model add` is repeated.

**Test.** crates/model/src/tests/text_encoder.rs.
