# A final message that opened the reasoning was dropped

Id: clients-6. Status: fixed.

Found by a model-run test of the clients. The prefill `<think>` added nothing to a Qwen3 prompt, and in `/v1/messages`
neither did any text after it.

**Cause.** The message was removed for rendering, and written back only if its reasoning was not empty and thinking was
not off, which it is by default in that protocol.

**Fix.** Such a message turns thinking on, and its block always ends the prompt.

**Cost.** The prefill wins over an explicit `enable_thinking: false`.

**Test.** `final_message_that_opens_the_reasoning_is_continued` in crates/model/tests/chat/prompts.rs.
