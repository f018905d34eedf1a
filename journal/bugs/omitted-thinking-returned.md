# `thinking.display: "omitted"` returned the reasoning

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as H21.

**How it showed.** The block had the whole reasoning.

**Cause.** The field was not read.

**Fix.** The block's `thinking` is empty. Its signature has the text in hexadecimal, so that the model gets it back in a tool loop. The manual again states that a cut answer omits an incomplete character, and that a continuation omits whitespace which the client has; both keep the joined parts exact.

**Cost.** The signature hides nothing from the client.

**Tests.** `omitted_reasoning_is_not_returned_and_reaches_the_next_prompt` in crates/api/tests/http/histories.rs.
