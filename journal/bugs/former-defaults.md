# The first release's wrong defaults survive where the model file is gone

Id: KB25, H11. Status: partly fixed. Without the files no fix is possible, and a single machine corrects only some keys. The first corrections below were guesses, and [such a shard is now refused](../metadata-format.md).

**Found by** a model-run reading of the journal.

**How it showed.** A metadata shard that the first release stored for a file without certain keys decodes to another model
than the file gives today. With the file present, the cluster reloads it. Without the file, only DeepSeek's expert groups
were corrected.

**Cause.** The shard holds computed values, and not whether the file declared them.

**Fix.** Decoding also corrects a softmax router that has a selection bias, and the rotation table of the first Kimi K2 with
`beta_fast` 32. No published model has those values. A file that does declare one gets a marker in the shard's extension.

It also gives the latent norms their epsilon of 1e-6. Earlier releases stored KV pages under the same model hash with the uncorrected values, so requests for
a corrected model use other cache scopes.

**The rest is impossible without the file.** An omitted `norm_topk_prob` of `qwen3_moe` was stored as `true`. Two directories that differ only in whether `config.json`
states `true` or omits the key therefore left identical shards, manifests and committed states, and need different results. Any rule is wrong for one of them, and the present one is
right for every model that Qwen publishes. The same holds for Granite's multiplier and the YaRN keys. These need a `config.json` that omits the key, which `save_pretrained` never writes.

**Cost.** A file that declares one of the two corrected values gets another hash, and is reloaded. A corrected model computes its stored conversations once more.

**Refusing every such shard is no better.** Shards of later releases have the same bytes too, so it would stop every correctly stored Qwen3 mixture of experts and Granite whose file is gone.
[The manual](../../docs/model-sources.md#changed-files) states the limit.

**The files correct it.** A later release had stopped following the files, so the wrong default served also beside them: a two-layer `qwen3_moe` that 4ac58ba had selected gave the same wrong text on 910bf054.
A member whose files have the model's weights now compares the stored configuration with theirs (`former_defaults.rs` in crates/model and in node/models). If the selection has no recorded source, and the two differ only in settings whose keys
`config.json` omits, the model is treated like a damaged one: no node routes to it, and that member selects the files again with the same options. An edited value or template is no omitted key, so it still changes nothing.
A single machine never stored the shard, and answered 503 after the first fix, as a model-run tester found. For the routing and Granite's multiplier, it now finds the former values by the shard's hash; for the other keys it still needs `model set`, which status names.
That costs one reload without a transfer of weights, and the stored conversations. Until that member has started and compared its files, the stored value serves.

**Status names the command.** Each member that has the files compares their settings with the stored ones, and names `model set` after a difference. That now includes a source that is not the member's copy.
If no member has the files of a selection whose source was not recorded, status says that its settings cannot be checked. That also warns about models that were stored correctly.

**Tests.** `former_default_is_corrected_from_the_files` in crates/layerpool/tests/cli/data_directory, on a directory that 4ac58ba wrote. Its neighbours without the files, and with YaRN on one machine, are expected failures.
`status_names_model_set_if_no_member_can_check_the_settings_of_an_earlier_release` and `status_names_model_set_for_a_source_that_lacks_what_is_expected_of_it` in node/models.
`stored_former_default_is_served_and_does_not_match_the_files_that_omit_it` and its neighbours in crates/model/src/tests/metadata.rs.
