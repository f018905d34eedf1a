# A continued answer repeats the whitespace at which it was cut

Id: s4-protocols 2. Status: open.

**Found by** a model-run test of the protocols, with SmolLM2-135M's weights and a template that trims messages, as Llama 3's does.

**How it shows.** A final assistant message ends in whitespace. The reply starts with that whitespace again, so the joined text has `gcd(48,  18)` or a doubled line feed.

**Cause.** The prompt omits the whitespace, as Transformers' does, so the model writes it again.

**Not fixed,** for lack of time, and not attempted. The prompt should stay trimmed, since a trailing space harms the answer. The output parser could drop the start of the output as
far as it equals the trimmed whitespace.

**Workaround.** Remove trailing whitespace from the message before it is continued.

**Test.** `continuation_does_not_repeat_whitespace_that_the_template_trims` in crates/model/tests/chat/prompts.rs is the expected failure.
