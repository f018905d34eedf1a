# A chat prompt lacked BOS, and an answer began with a space

Id: F89. Status: fixed.

Found by a model-run check of failures that users of other servers have reported. A GGUF file with `add_bos_token` got
no BOS in chat if its template had none, unlike in llama.cpp. A SentencePiece answer began with a space, which also cost
the follow-up its cached tokens.

**Cause.** Chat prompts followed Transformers, which leaves BOS to the template. Decoding never removed the space that
encoding adds.

**Fix.** The GGUF reader prepends BOS to a template that does not mention it. The output parser drops one leading space
of a new answer if the tokenizer adds one.

**Rejected.** Adding BOS when the prompt is encoded. The metadata does not name the file's format, so safetensors models
would differ from Transformers.

**Cost.** The metadata of such a GGUF file changes, so a cluster hashes and reloads the model once after the upgrade.
That was checked with a data directory of the previous release, on one node.

**Test.** `chat_prompt_has_one_bos_if_the_file_asks_for_it` in crates/model/src/tests/gguf.rs;
`sentencepiece_prefix_is_not_part_of_a_new_answer` in crates/model/src/tests/tokenizer.rs.
