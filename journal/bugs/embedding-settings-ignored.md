# Settings of embedding models were ignored

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G34.

**How it showed.** With a default prompt, vectors had a cosine similarity of 0.72 to those of sentence-transformers. `truncate_dim`, the length that version 6 saves, and `do_lower_case` of `tokenizer_config.json` had no effect.

**Cause.** The reader opened neither `config_sentence_transformers.json` nor `tokenizer_config.json`.

**Fix.** The length and the normalizer follow `tokenizer_config.json`, as in Transformers. Another task, overriding arguments and `is_decoder` are refused by name.

**Regression, fixed.** That fix also refused a default prompt and `truncate_dim`. A model that aaf55d4e had added lost its source, so its requests waited and got 503. Both are now in the metadata and applied, as is `include_prompt: false`, which leaves the prompt's tokens out of the pooling. With all-MiniLM-L6-v2, three combinations of them have a cosine similarity of 1.000000 to sentence-transformers 6.4.

**Cost.** A model that aaf55d4e added keeps its former vectors, which match an index that was built with them. Status names the `model add` that applies the settings; rebuild the index then. That was run with a data directory of aaf55d4e.

**Test.** crates/model/src/tests/text_encoder.rs, and `test_default_prompt_and_length_are_applied` in tests/clients/media/test_embeddings.py.
