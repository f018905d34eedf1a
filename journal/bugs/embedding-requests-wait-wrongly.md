# Embedding requests had timeouts of their own, and none on a hung thread

Status: fixed.

**Found by** two model-run testers.

**How it showed.** A cut-off node answered 503 after 47 s, where the manual says 15 s, or 60 s after a chain broke. And a request to a machine whose compute thread hung never ended, although the model moved.

**Cause.** One timeout of 45 s covered every outage, including a long load. Heartbeats counted as progress, and continued during a stall.

**Fix.** These requests use the timeouts of generation. The model's node ends the connection once its compute thread has stalled, so the request continues elsewhere.

**Cost.** While only the path between the client's node and the model's is cut, a request gets 503 after 15 to 19 s instead of 45, as one for generation does. A tester's cut of 25 s, which 910bf054 outlasted, now fails it.
An absent machine breaks the chain, so by the code a request still outlasts its absence of 30 s.

**Tests.** `request_without_a_chain_waits_as_long_as_one_for_generation` and `wait_for_a_stalled_thread_fails` in crates/pipeline.

A draft model on a hung thread was not detected either, which affected no answer. Its node now reports it as failed. Only the tester's script checks that.
