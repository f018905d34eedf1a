# New requests failed during a change of model

Id: F74. Status: fixed.

**Found by** a model-run load test.

**How it showed.** While the new model's chain waited for the memory of a draining one, each new request was silent for
15 s and then got `not_serving`, for up to 30 minutes.

**Cause.** The router queued a request only while a chain of its own model was loading.

**Fix.** Without an active chain, it queues a request while any chain loads, and says so. The request is
[tokenized again](model-change-fails-waiting-requests.md) when the new model activates, or runs if the change is withdrawn.

**Cost.** None.

**Test.** `request_queues_while_only_a_chain_of_another_model_loads` in crates/pipeline/tests/ring/main.rs.
