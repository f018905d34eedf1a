# Some model settings silently gave another model than in Transformers

Id: F44. Status: fixed.

**Found by** a model-run comparison with Transformers 5.27.

**How it showed.** Tokens that only `tokenizer_config.json` lists were split into bytes, and had no text when sampled.
`is_causal` and `layer_types` were ignored, and keys of other model types, such as `attention_multiplier` for Llama, were
applied.

**Cause.** Tokens came from `tokenizer.json` alone, and one table of keys served every model type.

**Fix.** Listed and named special tokens are added with the ids that Transformers gives them. A key applies only to the model
types whose Transformers class reads it; the lists come from those classes' sources. `is_causal: false`, `layer_types` other
than full attention and `per_layer_config` are refused by name. So are bias and norm tensors that `attention_bias` or
`use_qk_norm` contradict, which the same reading found.

`added_tokens.json`, which predates `tokenizer.json`, is still not read. `special_tokens_map.json` is [read where it is needed](boundary-tokens-missing.md).

**Cost.** New refusals. A model with such tokens or keys gets another hash, is hashed again and is reloaded.

**Tests.** `settings_of_other_model_types_are_ignored`, `tokens_of_the_tokenizer_configuration_are_added`,
`bias_tensor_that_the_configuration_omits_is_refused` and `unsupported_and_damaged_directories_are_named` in
crates/model/src/tests/safetensors.rs.
