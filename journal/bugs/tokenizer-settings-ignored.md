# Further keys of `tokenizer_config.json` gave other token ids than in Transformers

Id: upgrade-8 (special tokens) and its lead; the remainders of F44 and F89. Status: partly fixed. The kept difference below remains, and no test shows it.

Found by model-run tests of upgrades and of connectors, which compared with Transformers 5.27.

**How it showed.** Tokens in an `extra_special_tokens` object or under another `*_token` key were split.
`additional_special_tokens` applied beside a list that replaces it. `split_special_tokens` and `Qwen2Tokenizer` were ignored,
and `add_bos_token` added a BOS that Transformers omits. A GGUF template with `bos_token` only in a comment got no BOS.

**Cause.** The reader knew seven roles and two lists, and took every step from `tokenizer.json`.

**Fix.** All named tokens are added in Transformers' order. `Qwen2Tokenizer` sets its own normalizer, pattern and default tokens, which
equal those of published Qwen files. `split_special_tokens: true` applies to raw prompts (split-special-tokens-refused.md).
The search for BOS skips a template's comments.

**Kept difference.** `add_bos_token` still applies to `LlamaTokenizer`, as in Transformers 4 and llama.cpp. DeepSeek's
models have that class and no BOS in their post-processor. Other classes that rebuild their steps are not imitated.

**Cost.** A model with such keys gets another hash and is reloaded; the others keep theirs.

**Tests.** `tokenizer_configuration_gives_the_ids_of_transformers` and `qwen_tokenizer_class_replaces_the_normalizer_and_the_pre_tokenizer`
in crates/model/src/tests/safetensors.rs; `chat_prompt_has_one_bos_if_the_file_asks_for_it` in gguf.rs.
