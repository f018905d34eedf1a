# Follow-ups were computed again, because their prompt changed earlier text

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G72.

**How it showed.** GLM-5.3 without thinking and SmolVLM recomputed each answer. A later system message recomputed the whole conversation.

**Cause.** The closed reasoning block had other whitespace than the template's. SmolVLM's answer kept the space that its template writes too. Later system messages were merged into the first.

**Fix.** A probe finds what the template writes between its generation prompt and an earlier answer. That closes the block, or is removed from the answer if it is a space. A later system message that the template refuses, omits or moves joins the adjacent user message or result. DeepSeek's templates move it to the start. Rewriting it for them was once undone because the prompt then differs from Transformers', but the order of a history counts for more.

**Regression.** At first it always became a user message. A model-run tester found that within a tool loop Qwen3.5's template then omitted the loop's reasoning, and Mistral's refused the history.

**Cost.** These prompts, and so their seeds' texts, change once. Such an instruction no longer has the system role.

**Tests.** `follow_up_starts_with_the_earlier_prompt_and_output` and `later_system_message_keeps_its_position*` in crates/chat/tests/chat/histories.rs. `history_that_a_template_refuses_is_flattened` now expects that position.
