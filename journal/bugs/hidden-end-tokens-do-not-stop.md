# Output ran on after end-of-generation tokens that stop llama.cpp

Id: s3-clients, second minor find. Status: partly fixed. A safetensors model now also stops at such tokens, where Transformers continues. `checkpoint_stops_only_at_the_tokens_that_it_declares` is an expected failure.

Found by a model-run test of clients, which compared generated GGUF files with llama-server.

**How it showed.** `<|fim_pad|>`, `<|repo_name|>`, `<|file_sep|>`, `<end_of_turn>` and `<EOT>` were hidden and generation continued, so a
fill-in-the-middle with Qwen's coders could continue with the text of another file.

**Cause.** Files rarely declare these tokens, and llama.cpp recognizes them by their text. The list of such texts here was shorter.

**Fix.** The tokenizer adds control tokens with these texts, and with llama.cpp's other spellings of them and of EOS, to the stop tokens when it is built.
They are not stored, so no hash changes, and a cluster whose model file is gone gets them too.

**Kept differences.** The metadata does not record the file format, so safetensors models also stop there, as at `<|im_end|>`, although
Transformers would not. A token with such a text that is not a control token is shown and does not stop. The keys `tokenizer.ggml.fim_*_token_id` are not read.

**The safetensors difference, reproduced.** SmolLM2-135M's `generation_config.json` names only `<|endoftext|>`. With a logit bias for `<reponame>` it stops there, where the previous release
continued. Without a bias, 24 sampled completions of 64 tokens, some with repository markers in the prompt, were equal in both. The declared tokens always stop too. It is kept, and no fix was
built: these tokens are hidden, so continuing joins two files without a separator, which is this bug. Telling the formats apart needs a new field in the metadata shard, and so a new hash,
a reload and the loss of the stored conversations for every such model, including all of Qwen's.

**Cost.** A completion that is meant to span several files ends at the first separator, unless it sets `ignore_eos`.

**Test.** `hidden_end_of_generation_token_stops_and_is_not_stored_as_a_stop_token` in crates/model/src/tests/safetensors.rs.
