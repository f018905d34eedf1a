# Embedding requests had timeouts of their own, and none on a hung thread

Status: partly fixed: for loads and hung threads. A node that cannot reach a listed chain still answers after about 47 s, where a request for generation takes 15 s.

**Found by** two model-run testers.

**How it showed.** A cut-off node answered 503 after 47 s, where the manual says 15 s, or 60 s after a chain broke. And a request to a machine whose compute thread hung never ended, although the model moved.

**Cause.** One timeout of 45 s covered every outage, including a long load. Heartbeats counted as progress, and continued during a stall.

**Fix.** Without a chain, these requests use the timeouts of generation. The model's node ends the connection once its compute thread has stalled, so the request continues elsewhere.

**A failed attempt** applied the 15 s also while the model's chain was listed and its machine silent. That failed a request during a cut of 25 s, which 910bf054 outlasted, and
`test_request_survives_the_loss_of_the_models_node` in CI. Such a request waits 45 s again, which the manual now states. So a cut-off node that still lists the chain answers 503 after about 47 s, as before.

**Rejected.** The 15 s only on a node without a leader would spare the CI test, but would again fail a request during a cut of 25 s. A late 503 costs less than that.

**Tests.** `request_without_a_chain_waits_as_long_as_one_for_generation` and `wait_for_a_stalled_thread_fails` in crates/pipeline.
`request_that_reaches_no_listed_chain_waits_as_long_as_one_for_generation` there is expected to fail.

A draft model on a hung thread was not detected either, which affected no answer. Its node now reports it as failed. `draft_model_on_a_hung_compute_thread_moves` in crates/layerpool/tests/cluster/drafts.rs stops that thread of a real node.
