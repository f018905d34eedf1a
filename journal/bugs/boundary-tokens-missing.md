# BOS and EOS were missing from prompts unless `tokenizer_config.json` named them

Id: s3-clients-3 (of F44's kind). Status: fixed. [`add_bos_token`](tokenizer-settings-ignored.md) is a separate difference.

Found by a model-run test of clients, which compared generated model directories with Transformers 5.27. No published model with a trigger was found.

**How it showed.** `{{ bos_token }}` and `{{ eos_token }}` were empty if only `special_tokens_map.json` or the defaults of `LlamaTokenizer` named
them, so turns had no separator. `{{ pad_token }}` was always empty. A raw prompt got `bos_token` in place of the post-processor's tokens, or nothing.

**Cause.** The reader took both roles from one file, and from the post-processor only the fact that it starts with a token.

**Fix.** The map and the class's defaults complete the configuration. A template that names another configured `*_token` gets its definition
as a first line. The post-processor's tokens are stored in the metadata's extension, unless they are none or BOS alone.

A model-run test of this fix found that a key that is no identifier broke the template, and that `model_specific_special_tokens` were
still empty. Both are fixed. A token with `lstrip` that only the map names is now refused, as it is elsewhere.

**Rejected.** Refusing such post-processors and templates would stop models that serve today.

At first the map was not read if `tokenizer_config.json` had both roles, so that a hub model would open after an upgrade without the hub. A selected model now opens from its cached files in any case. So the map wins wherever it does in Transformers, and status names `model set` if that changes the metadata (`token_map_overrides_a_configuration_without_added_tokens`).

**Cost.** A model with a trigger gets another hash and is reloaded; the others keep theirs. A hub model whose map is now needed downloads it once, [if the hub answers](offline-upgrade-needs-token-map.md).

**Tests.** `template_gets_the_tokens_of_the_token_map_of_the_class_and_of_other_roles` and `raw_prompt_gets_the_tokens_of_the_post_processor`
in crates/model/src/tests/safetensors.rs.
