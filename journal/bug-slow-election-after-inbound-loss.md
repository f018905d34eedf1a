# A leader that can send but not receive is replaced late

Id: KB37 (the first part). Status: open.

**Found by** a model-run fault test, after which the manual's 2 s became 4 s for this case.

**How it shows.** The next leader commits after 3.3 s in the simulator, and after 4.1 s in one real run. Repairs and commands wait meanwhile.

**Cause.** The followers still get heartbeats, so no election starts until the leader steps down after `QUORUM_TIMEOUT`, 2.5 s.

**Why it is open.** No fix was built. An idle leader sends one heartbeat a second, so a shorter timeout would depose it for one lost packet.

**Test.** `leader_that_can_only_send_is_replaced_within_two_seconds` in the simulator, which is expected to fail.
