# Templates dropped the system message, or the text beside a call

Id: F37, and a lead. Status: fixed.

Found by a model-run test of the clients. With Mistral's templates, a system message added no token when a result or a
continued answer was last. These and Llama's also dropped an assistant's text beside its calls. One Qwen3-Coder template
refused a function without `parameters`.

**Cause.** What a template renders was probed once, with conversations that all ended in a user message and had no text
beside calls.

**Fix.** Each conversation is first rendered with a tag after those texts. A system message whose tag is missing moves
to the start of the last user message, where Mistral's templates put it. Calls whose text is missing are written into
that text. If a template fails, the optional fields of functions are added before the history is flattened.

**Regression.** A model-run test of this fix found that Mistral's templates then saw two assistant texts in one turn and
refused them, so the history was flattened and lost its `[TOOL_RESULTS]` blocks. For such templates, the text beside a
call now precedes the next text of its turn.

**Rejected.** More probes at load time, which cover only the shapes that they try.

**Cost.** One more rendering for a conversation with such texts. With Mistral's templates, a text beside a call can
follow that call's result.

**Test.** `system_message_is_rendered_whatever_the_last_message`, `text_beside_a_call_is_rendered`,
`texts_beside_calls_keep_the_results_of_a_template_that_needs_alternating_roles` and
`function_without_parameters_is_rendered_by_a_template_that_needs_them` in crates/model/tests/chat/prompts.rs.
