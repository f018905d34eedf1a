# One long answer blocks new requests during a change

Id: KB12. Status: open.

**Found by** a model's review of the journal, after a stream of 32,000 tokens had failed in a drain.

**How it shows.** If the new chain needs the old one's memory, new requests queue until the last answer ends, for up to 30
minutes. Answers that still run then fail, as do those of any other drain after 2 hours.

**Cause.** A draining chain takes no request, and its successor cannot load beside it. See `BLOCKING_DRAIN_TIMEOUT`.

**Why it is open.** No fix was built. A drain that admits requests may never end, and an answer may not continue under another plan.

**Test.** `new_requests_are_served_within_two_minutes_of_the_start_of_a_drain` in the simulator, which is expected to fail.
`drain_lets_a_request_of_25_minutes_complete_and_is_bounded` shows both timeouts.
