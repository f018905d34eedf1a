# An invalid strict call in unclosed reasoning fails instead of being steered

Status: open. It is a regression of the fix for [a strict tool that changed text](strict-tool-changes-text.md).

**Found by** a model that read the changed tests.

**How it shows.** A model that ends its output with a call, without closing its reasoning, gets no mask for that call. If the call violates a strict schema, the reply is `invalid_tool_call`, also with `tool_choice: "required"`, where aaf55d4e returned a valid call. The same holds after an unclosed code fence. As without `strict`, an invalid draft directly before such a call counts as a call, and `</think>` in one of its JSON strings ends the reasoning, so that the rest is text.

**Cause.** When a call starts in reasoning, nothing shows whether it is a draft, which must stay unchanged, or the reply's call.

**Not tried.** A second matcher could allow the stop token in reasoning only after a valid call. The model would then have to close its reasoning and repeat the call under the mask.

**Tests.** The expected failures in crates/chat/tests/chat/calls.rs are `mask_refuses_an_invalid_call_that_ends_the_reasoning`, `invalid_draft_directly_before_a_call_in_the_reasoning_is_no_call` and `call_that_ends_the_reasoning_can_have_its_end_marker_in_a_json_string`.
