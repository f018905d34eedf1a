# The first release's wrong defaults survive where the model file is gone

Id: KB25. Status: partly fixed.

**Found by** a model-run reading of the journal.

**How it showed.** A metadata shard that the first release stored for a file without certain keys decodes to another model
than the file gives today. With the file present, the cluster reloads it. Without the file, only DeepSeek's expert groups
were corrected.

**Cause.** The shard holds computed values, and not whether the file declared them.

**Fix.** Decoding also corrects a softmax router that has a selection bias, and the rotation table of the first Kimi K2 with
`beta_fast` 32. No published model has those values. A file that does declare one gets a marker in the shard's extension.

The rest cannot be fixed from the shard. An omitted `norm_topk_prob` of `qwen3_moe` was stored as `true`, byte for byte like
the `true` that Qwen publishes, so any correction would break those models. The same holds for Granite's multiplier and the
YaRN keys. These need a `config.json` that omits the key, which `save_pretrained` never writes.

**Cost.** A file that declares one of the two corrected values gets another hash, and is reloaded.

**Tests.** `stored_metadata_gets_the_corrected_gating_and_rotation_unless_the_file_declared_them` in
crates/model/src/tests/architectures.rs. `stored_metadata_gets_the_default_of_an_omitted_config_key`, beside it, is the
expected failure.

**The latent norms' epsilon** is not corrected in stored metadata either, since other results under the same hash would mix with stored pages. The expected
failure is `stored_metadata_gets_the_latent_epsilon`.
