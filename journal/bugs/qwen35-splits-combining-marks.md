# Qwen3.5's safetensors got wrong token ids for text with combining marks

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G26.

**How it showed.** Hindi, Thai, Tamil, Bengali and pointed Arabic were split at every mark: 471 of 512 mixed texts differed from Transformers' ids.

**Cause.** The published configuration declares `Qwen2Tokenizer`, and the reader imitated that class by its name. Transformers overrides the declared class for these values of `model_type`.

**Fix.** `get_class_pattern` selects the pattern by the model type first, as `AutoTokenizer` does. That also covers the supported types for which Transformers always takes the file's own steps. The files still supply a metadata shard with the former pattern, as an incomplete encoding, so the model keeps serving and status names `model set`.
Correcting the pattern while decoding was rejected: a GGUF file can declare Qwen2's pattern for this architecture, and the cluster would then differ from the reference.

**Cost.** A selected Qwen3.5 needs one `model set`, which transfers no weights. Seeds give other text for prompts with such marks.

**Test.** `qwen35_keeps_combining_marks_in_a_word_whatever_class_it_declares` and `shard_with_the_pattern_of_qwen2_is_an_incomplete_encoding_of_qwen35` in crates/model/src/tests/safetensors.rs.
