# Waiting requests fail at a change of model

Id: KB35. Status: open.

**Found by** model-run load tests.

**How it shows.** When the new model activates, each waiting request gets the retryable `model_changed`. One that arrives while
its node fetches the new tokenizer gets the retryable `not_serving`.

**Cause.** The API tokenizes a request once, for the model that its node serves at that moment, and does not wait for a tokenizer.

**Why it is open.** No fix was built. The API would have to keep each request's messages, and render them again for the new model.

**Test.** `waiting_request_is_submitted_again_after_a_change_of_model` in crates/api/tests/http/streams.rs, which is expected to
fail. It does not cover `not_serving`.
