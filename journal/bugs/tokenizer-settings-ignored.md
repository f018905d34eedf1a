# Further keys of `tokenizer_config.json` gave other token ids than in Transformers

Id: upgrade-8 (special tokens) and its lead; the remainders of F44 and F89. Status: partly fixed. The kept differences below remain.

Found by model-run tests of upgrades and of connectors, which compared with Transformers 5.27.

**How it showed.** Tokens in an `extra_special_tokens` object or under another `*_token` key were split.
`additional_special_tokens` applied beside a list that replaces it. `split_special_tokens` and `Qwen2Tokenizer` were ignored,
and `add_bos_token` added a BOS that Transformers omits. A GGUF template with `bos_token` only in a comment got no BOS.

**Cause.** The reader knew seven roles and two lists, and took every step from `tokenizer.json`.

**Fix.** All named tokens are added in Transformers' order. `Qwen2Tokenizer` sets its own normalizer, pattern and default tokens, which
equal those of published Qwen files. `split_special_tokens: true` applies to raw prompts (split-special-tokens-refused.md).
The search for BOS skips a template's comments.

`add_prefix_space` overrides the file's steps in some classes, and was ignored. It is now applied for `LlamaTokenizer`, and refused by name for the byte-level classes (`add_prefix_space_is_applied_or_refused`). The former shard is an incomplete encoding.

**Kept differences.** Elsewhere Transformers 5 discards what a checkpoint states, and a node does not:

- Its `GPT2Tokenizer` and `LlamaTokenizer` rebuild the steps of `tokenizer.json`. SmolLM2 thereby loses its `Digits` step, so `"x\n\n1."` gets two tokens for the line feeds instead of one.
- It ignores `add_bos_token`. DeepSeek's models have `LlamaTokenizer` and no BOS in their post-processor, so their raw prompts would lose it. Transformers 4 and llama.cpp apply it.

**Failed attempt.** Imitating the first was measured before it was written. In Transformers 5.27, SmolLM2-135M scored 40 passages of package descriptions with whitespace before a digit. The class's tokens were less likely than the file's in 36, by a median of 7.9 nats, so the file has the tokens of the training. Refusing the class would refuse SmolLM2.
The expected failures are `gpt2_tokenizer_class_drops_the_steps_of_its_file_as_in_transformers_5`, its like for `LlamaTokenizer`, and `add_bos_token_is_ignored_as_in_transformers_5`.

**Metaspace.** A tester's checkpoints with this step did not start. A node refuses the `prepend_scheme` values `always` and `never`, and quotes the step; `first` serves. The refusal is right for `always`, which unlike a `Prepend` step adds no space to a text that has one. Neither is supported.

**Cost.** A model with such keys gets another hash and is reloaded; the others keep theirs.

**Tests.** `tokenizer_configuration_gives_the_ids_of_transformers` and `qwen_tokenizer_class_replaces_the_normalizer_and_the_pre_tokenizer`
in crates/model/src/tests/safetensors.rs; `chat_prompt_has_one_bos_if_the_file_asks_for_it` in gguf.rs.
