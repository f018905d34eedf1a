# A draining chain did not await a stream whose end it had computed but not delivered

Id: s3-history 3. Status: fixed.

**Found by** a model-run test that drew short faults during planned changes.

**How it showed.** During `drain`, Ctrl-C or `model set`, the client's machine was cut off for 4 s shortly before the end of an answer. The answer failed
after 570 of 600 tokens with "a stage was lost". The same cut earlier in the answer, or without the change, failed nothing.

**Cause.** The first stage stopped counting a request once its final event was queued for the socket. The chain was then drained and removed,
so the router had nothing to resume the stream on.

**Fix.** A finished request counts until its router acknowledges the final event. If the connection ends without that, the router gets
the same time to resume as for an unfinished request: 30 s after it fell silent, or 2 s after it closed. A router that stays connected
and does not read is awaited for 30 s.

**Cost.** One more message at the end of each request, which is a change of the wire protocol. A drain lasts up to 39 s longer if a client's machine
goes away at the end of an answer.

**Test.** `drain_lasts_until_the_router_has_read_the_end_of_a_finished_stream`.
