# A waiting `flex` request blocked `leave` and Ctrl-C on its node

Status: fixed. A remainder of G55.

**Found by** a model-run tester, at 910bf054.

**How it showed.** While others chatted, a node with one queued `flex` request did not exit, and refused new requests until the cluster was idle.

**Cause.** An exit waits for the node's open requests, and only a change of plan promoted a `flex` request.

**Fix.** The exiting node submits its `flex` requests again in the ordinary tier.

**Cost.** Those requests then compete with chats.

**Test.** `promoted_flex_request_runs_beside_another_user` and `promoted_flex_request_outlasts_its_eviction_from_a_full_queue` in crates/pipeline/tests/ring.
