# Other nodes report health while an interrupted stage refuses every request

Id: serving-2 (a regression of the fix to F72). Status: open.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan. During that wait, `/health` is 200 and status says `serving`, while a new request fails after 15 s with "this node cannot reach a linked chain". Before
that fix the node exited at once and failed the running streams, which is worse, so the fix stays.

**Cause.** Only the first stage knows that admission is suspended.

**Not attempted yet.** The exiting node should publish that in its facts, for health, status and the routes' explanation.

**Expected failure.** `other_nodes_are_unhealthy_while_an_interrupted_stage_refuses_requests`.
