# Waiting requests fail at a change of model

Id: KB35. Status: fixed.

**Found by** model-run load tests.

**How it shows.** When the new model activates, each waiting request gets the retryable `model_changed`. One that arrives while
its node fetches the new tokenizer gets the retryable `not_serving`.

**Cause.** The API tokenizes a request once, for the model that its node serves at that moment, and does not wait for a tokenizer.

**Fix.** A request keeps its body until its generation starts. When a chain answers `model_changed`, the API waits for the new model, parses and tokenizes the body
again with the same seed, and submits it on the same response. A request waits up to 30 s for a tokenizer while a chain serves.

A request with token ids, as its prompt or in `logit_bias`, still gets `model_changed` if the model's hash has changed: the ids would mean other text. A prompt that exceeds the
new context gets the error that a new request would get.

**Cost.** A waiting request's body counts against the node's memory for open requests, so fewer very large ones can wait. Resubmitted requests queue in a new order.

**Tests.** crates/api/tests/http/model_changes.rs, and `interrupted_changes::waiting_request_is_answered_by_the_new_model` on real processes.
