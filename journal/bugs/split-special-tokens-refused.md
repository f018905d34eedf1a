# A model with `split_special_tokens` stopped serving after an upgrade

Id: none (a regression). Status: fixed.

**Found by** a model's review of that day's commits.

**How it showed.** The previous release ignored `split_special_tokens: true` and served the model. The new refusal kept its source from opening.

**Cause.** The fix for ignored tokenizer settings refused this one instead of implementing it.

**Fix.** Special-token text in a raw prompt of such a model stays text, as in Transformers. In messages it always did. The setting is in the metadata shard's extension.
One difference is kept: Transformers also splits the tokens that a chat template writes. They stay whole, so that chats with such a model get the prompts that they got before.

**Cost.** Such a model gets another hash and is reloaded once. Other models keep theirs.

**Test.** `tokenizer_configuration_gives_the_ids_of_transformers` in crates/model/src/tests/safetensors.rs.
