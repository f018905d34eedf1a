# Rare GGUF keys and `config.json` values were read differently from their reference implementation

Id: s3-clients, second and third minor finds. Status: fixed.

Found by a model-run test of clients, which compared generated models with llama-server and Transformers 5.27. It named no published model with a trigger.

**How it showed.** Each model was served without a refusal, with other log-probabilities than the reference's.

| Setting | Cause | Now |
| --- | --- | --- |
| GGUF `add_eos_token` | not read | EOS ends a raw prompt. A chat prompt is the template's, as in Transformers |
| GGUF `attention.causal = false` | not read | refused |
| GGUF `attention.scale` | applied to every architecture | applied only to Granite, as in llama.cpp |
| `mscale_all_dim` with latent attention and linear or Llama 3 scaling | read only for YaRN | refused |
| `rope_interleave: null` | read as omitted, which means true | refused |
| A multiplier, `logits_scaling`, `routed_scaling_factor` or `attention_factor` of 0 | GGUF's keys read 0 as "not set" | refused |
| `mlp_only_layers` or `decoder_sparse_step` that make a layer with experts dense | not read | refused |

**Cost.** A GGUF file with `add_eos_token`, or with an `attention.scale` that is now ignored, gets another hash and is reloaded.
The refused models answered wrongly before. All others keep their hash.

**Tests.** `raw_prompt_ends_with_eos_if_the_file_asks_for_it`, `bidirectional_attention_is_refused` and
`attention_scale_applies_only_to_architectures_with_scale_factors` in crates/model/src/tests/gguf.rs; `dense_layer_with_expert_tensors_is_refused` and
`setting_that_would_be_read_as_omitted_is_refused_where_transformers_uses_it` in safetensors.rs beside it.
