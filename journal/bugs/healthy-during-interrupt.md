# Other nodes reported health while an interrupted stage refused every request

Id: serving-2 (a regression of the fix to F72). Status: fixed.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan.

**How it showed.** While a needed stage waited for the last streams, `/health` was 200 and status said `serving`, but a new request
failed after 15 s with "this node cannot reach a linked chain".

**Cause.** Only the first stage knew that admission was suspended.

**Fix.** The node publishes `is_exiting` in its facts, which needs no quorum, until it exits or is resumed. Its chains then show as
`draining`, do not count for `/health`, and are routed to last. If no other chain serves, status and the error name the machine.

**Cost.** A new field in gossip. Each node rebuilds its routes at every change of a member.

**Test.** `other_nodes_are_unhealthy_while_an_interrupted_stage_refuses_requests`.
