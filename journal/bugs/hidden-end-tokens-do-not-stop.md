# Output ran on after end-of-generation tokens that stop llama.cpp

Id: s3-clients, second minor find. Status: partly fixed. Its regression, that a safetensors model stopped where Transformers continues, is fixed for separators. It remains for undeclared ends of a turn or a text; `checkpoint_continues_after_an_undeclared_end_of_a_sequence` is the expected failure.

Found by a model-run test of clients, which compared generated GGUF files with llama-server.

**How it showed.** `<|fim_pad|>`, `<|repo_name|>`, `<|file_sep|>`, `<end_of_turn>` and `<EOT>` were hidden and generation continued, so a
fill-in-the-middle with Qwen's coders could continue with the text of another file.

**Cause.** Files rarely declare these tokens, and llama.cpp recognizes them by their text. The list of such texts here was shorter.

**Fix.** The tokenizer adds control tokens with these texts, and with llama.cpp's other spellings of them and of EOS, to the stop tokens when it is built.
They are not stored, so no hash changes, and a cluster whose model file is gone gets them too.

**Regression.** The metadata did not record the file format, so SmolLM2-135M stopped at `<reponame>` under a logit bias. A checkpoint with an undeclared separator or padding token now has the option `continues_at_separators`. Its output shows those tokens, since hiding them would join two files. The former shards are incomplete encodings of the new one, so a selected model keeps serving and status names `model set`.

**Kept differences.** In both formats, generation stops at undeclared ends of a turn or a text, such as `<|im_end|>`, since a chat would otherwise run on into an invented turn. `ignore_eos` continues. A token with such a text that is not a control token is shown and does not stop. The keys `tokenizer.ggml.fim_*_token_id` are not read.

**Failed attempt.** The reader of checkpoints kept only the declared stop tokens and those whose text a chat template has. SmolLM2-135M-Instruct then ran on real nodes at temperature 0, with and without that change:

| Checkpoint and request | Without it | With it |
| --- | --- | --- |
| As published; four chats and five raw prompts | It never wrote `<\|endoftext\|>` | The same texts |
| As published; a bias of 14 or 20 for `<\|endoftext\|>` | Four of four answers stopped | Three ran to `max_tokens`, on hidden tokens |
| It declares only `<\|endoftext\|>`, as a base model does | Both answers stopped at `<\|im_end\|>` | The same, so they still differ from Transformers |
| The same, and its template builds `<\|im_end\|>` from two strings, so that only declared tokens stop | Both stopped | Both went on with an invented question of the user |

So the rule improved no answer, and wherever it matches Transformers on the end of a turn, the chat is wrong. It also changes the stored stop tokens, and so the hashes of selected models. It was not kept.

**Cost.** With a GGUF file, a completion that is meant to span several files ends at the first separator, unless it sets `ignore_eos`. Qwen's, Kimi's and SmolLM2's checkpoints get another hash, so their `model set` computes the stored conversations again.

**Tests.** `hidden_end_of_generation_token_stops_and_is_not_stored_as_a_stop_token` and `checkpoint_continues_after_a_separator_at_which_a_former_shard_stops` in crates/model/src/tests/safetensors.rs.
