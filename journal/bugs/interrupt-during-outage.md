# Ctrl-C on a needed stage exited during a short outage of the first stage

Id: serving-1 (a gap in F72). Status: fixed.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan.

**How it showed.** While the interrupted node waited for the chain's streams, the first stage restarted, or froze for 14 s. The node
exited, and the streams failed a minute later.

**Cause.** A restarted first node reported no requests before its routers had resumed, and a silent one was awaited for 10 s, where
streams wait for 60 s. Only the first stage knew whether there were any.

**Fix.** The first stage tells the others whenever it gains its first request or loses its last (`Frame::HasRequests`). It
answers "unknown" while it is not loaded, and for 5 s afterwards. If the chain had requests, the exiting node then waits as long
as their routers do. Waiting that long in every case was rejected: stopping an idle cluster one machine at a time would take a minute each.

**Cost.** A new frame, twice for each busy period. If the first stage loses power during a stream, Ctrl-C takes [up to 70 s](interrupt-awaits-ended-stream.md).

**Test.** `interrupted_stage_waits_for_a_stream_whose_first_stage_is_frozen` and `interrupted_stage_finishes_a_stream_whose_first_stage_restarts`.
