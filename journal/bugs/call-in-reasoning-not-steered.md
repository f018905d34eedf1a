# An invalid strict call in unclosed reasoning fails instead of being steered

Status: partly fixed. A call after an unclosed code fence still fails instead. It is a regression of the fix for [a strict tool that changed text](strict-tool-changes-text.md).

**Found by** a model that read the changed tests.

**How it shows.** A model that ends its output with a call, without closing its reasoning, gets no mask for that call. If the call violates a strict schema, the reply is `invalid_tool_call`, also with `tool_choice: "required"`, where aaf55d4e returned a valid call. The same holds after an unclosed code fence. As without `strict`, an invalid draft directly before such a call counts as a call, and `</think>` in one of its JSON strings ends the reasoning, so that the rest is text.

**Cause.** When a call starts in reasoning, nothing shows whether it is a draft, which must stay unchanged, or the reply's call.

**Fix.** crates/grammar/src/reasoning_guard.rs masks nothing within a draft. At each start marker it copies the matcher of the answer, and feeds the copy the block. If the output ends with a block that no copy accepts, the stop tokens are masked, and `</think>` gets their logit. A model that wants to stop therefore closes its reasoning, and repeats its call under the mask. If it then writes nothing, the reply is still `invalid_tool_call`.
The parser takes the valid blocks that end the output, and an invalid one before them is a draft. With and without `strict`, `</think>` in a JSON string of a whole call no longer ends the reasoning.

**Rejected.** Masking only the stop token lets a greedy model repeat its invalid call up to `max_tokens`. A second grammar for the calls would double the time to compile 500 tools.

**Remainder.** After an unclosed fence, nothing could take the place of the stop token: closing the fence turns the call into text without a word, and repeating it turns [an example into a call](calls-lost-or-invented.md). Under a forced format, `</think>` in a draft's JSON string still ends the reasoning, and the model then writes its call again.

No mask can steer a call in an open fence without a wrong answer elsewhere. Up to the stop token, "a fence, then an invalid call" is also the start of an example with placeholders, which a strict tool [must not change](strict-tool-changes-text.md). At the stop token there are three choices: an error, the call as text, or a second, valid call. The second loses a real call silently, and the third runs a function that the model only quoted. The error is the only one that is never a wrong answer.

**Cost.** The repeated call's tokens, and up to four copies of the matcher. A seed gives other text if the model tried to stop in its reasoning.

**Tests.** In crates/chat/tests/chat/calls.rs: `model_that_stops_after_an_invalid_call_in_its_reasoning_closes_it_instead`, `call_that_ends_the_reasoning_can_have_its_end_marker_in_a_json_string`, and the restored assertions of `constrained_call_can_end_the_reasoning` and `every_constrained_output_with_calls_in_its_reasoning_parses_to_valid_calls`. `mask_refuses_an_invalid_call_after_an_unclosed_fence` is the expected failure.
