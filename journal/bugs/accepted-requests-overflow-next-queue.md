# A change failed accepted requests with `queue_full`

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** About 240 streams queued on three chains. `model set` failed 100 of them, and `drain` up to 10.

**Cause.** A draining chain returns its queue to the routers. The next chain counted those requests as new, and either refused them or evicted others for them.

**Fix.** Such a request is marked. A full queue refuses it without an eviction, and its router tries again each second.

**Cost.** A further field in each request. New requests can overtake one that waits in its router.

**Test.** `accepted_request_waits_for_room_in_the_queue_of_the_next_chain_and_evicts_none` in crates/pipeline/tests/ring.
