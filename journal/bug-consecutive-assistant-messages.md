# `/v1/messages` rendered consecutive assistant messages as separate turns

Id: s4-protocols 1. Status: fixed.

**Found by** a model-run test of the protocols, with SmolLM2-135M.

**How it showed.** A client that appends each reply after `max_tokens` got a wrong or cut answer from the second continuation on.

**Cause.** Anthropic's protocol combines such messages into one turn. Here the model saw an end of turn between the parts.

**Fix.** Their texts are joined without a separator, and so is their reasoning. A message stays apart if it follows calls, or if its reasoning follows text.

**Not changed.** `/v1/responses` and chat completions keep such messages apart. Consecutive user messages stay apart too.

**Cost.** A history with such messages gives another prompt, which is computed once more.

**Test.** `consecutive_assistant_messages_are_one_turn_in_anthropics_protocol` in crates/api/tests/http/parameters.rs.
