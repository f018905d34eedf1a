# A continued answer repeats the whitespace at which it was cut

Id: s4-protocols 2. Status: fixed.

**Found by** a model-run test of the protocols, with SmolLM2-135M's weights and a template that trims messages, as Llama 3's does.

**How it shows.** A final assistant message ends in whitespace. The reply starts with that whitespace again, so the joined text has `gcd(48,  18)` or a doubled line feed.

**Cause.** The prompt omits the whitespace, as Transformers' does, so the model writes it again.

**Fix.** The prompt stays trimmed, since a trailing space harms the answer. The output parser drops the start of the output as far as it equals the omitted whitespace.
That includes a message of only whitespace, which no prompt has.

**Cost.** Log-probabilities and usage still include the dropped whitespace.

**Test.** `continuation_does_not_repeat_whitespace_that_the_template_trims` and `continuation_loses_only_whitespace_that_the_prompt_omits` in crates/model/tests/chat/prompts.rs.
