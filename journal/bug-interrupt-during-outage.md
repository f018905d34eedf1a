# Ctrl-C on a needed stage exits during a short outage of the first stage

Id: serving-1 (a gap in F72). Status: open.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan. While the interrupted node waits for the chain's streams, the first stage restarts or freezes for 14 s. The node exits, and the streams fail a minute later.

**Cause.** A restarted first node reports no requests before its routers have resumed, and a silent one is awaited for 10 s, where streams wait for 60 s.

**Not attempted yet.** The first node should answer "unknown" until its resumption period has passed, and be awaited as long as its streams are.

**Expected failure.** `interrupted_stage_waits_for_a_stream_whose_first_stage_is_frozen`.
