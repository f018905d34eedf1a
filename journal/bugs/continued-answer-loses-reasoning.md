# A continued answer lost its reasoning

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** `max_tokens` cut an answer after its reasoning, and the client sent both back. With DeepSeek V3.1, R1 and V4, SmolLM3 and gpt-oss, the prompt had no reasoning, so the model continued without its own result. A prefill that closes the reasoning gave DeepSeek V4 two end markers.

**Cause.** The template rendered the final message as an earlier answer, whose reasoning those templates omit.

**Fix.** Two probes find whether a template renders the reasoning of a final answer, as a field and as a block in its text. Where it does not, the prompt is the generation prompt, the reasoning, its end marker and the answer (`ClosedReasoning` in crates/chat/src/continuation.rs).

**Regressions, fixed.** A model-run tester found that such a block turned thinking on, which changed the system message of Qwen3.8 and SmolLM3. It now replaces the empty block of the generation prompt (`closed_block_of_a_continued_message_does_not_turn_thinking_on`). Qwen3, whose prompt opens no block, got two end markers for a prefill that closes one (`template_that_opens_no_block_renders_the_reasoning_that_a_continued_message_closes`).

**Cost.** These prompts differ from Transformers', and a seed gives other text for them. The whitespace around the end marker is the family's usual one, since the client does not have it.

**Tests.** `continued_answer_keeps_its_reasoning` and `continued_message_can_close_the_reasoning_of_the_prompt` in crates/chat/tests/chat/histories.rs.
