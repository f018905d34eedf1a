# `/v1/messages` and `/v1/responses` rendered consecutive assistant messages as separate turns

Id: s4-protocols 1. Status: fixed.

**Found by** a model-run test of the protocols, with SmolLM2-135M.

**How it showed.** A client that appends each reply after `max_tokens` got a wrong or cut answer from the second continuation on.

**Cause.** Anthropic's protocol combines such messages into one turn, and a client of `/v1/responses` appends each reply's items in the same way. Here the model saw an end of turn between the parts.

**Fix.** Their texts are joined without a separator, and so is their reasoning. A message stays apart if it follows calls, or if its reasoning follows text.

**Not changed.** Chat completions keep such messages apart, as Transformers does. Consecutive user messages stay apart too.

**Cost.** A history with such messages gives another prompt, which is computed once more. Two complete messages without a `status` are joined without a separator too.

**A regression, fixed.** A model-run test of the fix showed that `/v1/responses` also joined items with the status `completed`, so `12` and `3 items` became `123 items`.
Such an item now ends its turn (`completed_assistant_item_ends_its_turn_in_responses`).

**Test.** `consecutive_assistant_messages_are_one_turn_in_anthropics_protocol` and `consecutive_assistant_items_are_one_turn_in_responses` in crates/api/tests/http/parameters.rs.
