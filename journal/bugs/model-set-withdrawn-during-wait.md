# `model set` is withdrawn while the leader still waits for a dead stage

Id: serving-4 (a gap in F61). Status: fixed.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan. A stage of both the serving and the pending chain dies while an answer is 100 s old. The command fails with "waiting for n3 to return", the
repair follows 10 s later, and the change is not made. The earlier model keeps serving.

**Cause.** The command waits 40 s for a plan, and the leader up to 60 s for the stage. `drain` and `leave` share that wait.

**Fix.** The view says whether the leader awaits a stage, and the 40 s start when it no longer does. A shortfall, a missing quorum or another problem of the planner still ends the command as before.

**Cost.** A command that will fail can take as much longer as the leader waits: 60 s, or two minutes after a cold start.

**Test.** `plan_timeout_starts_when_the_leader_stops_awaiting_a_stage` in crates/layerpool/src/node/replan.rs, in virtual time.
