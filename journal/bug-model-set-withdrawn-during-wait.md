# `model set` is withdrawn while the leader still waits for a dead stage

Id: serving-4 (a gap in F61). Status: open.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan. A stage of both the serving and the pending chain dies while an answer is 100 s old. The command fails with "waiting for n3 to return", the
repair follows 10 s later, and the change is not made. The earlier model keeps serving.

**Cause.** The command waits 40 s for a plan, and the leader up to 60 s for the stage. `drain` and `leave` share that wait.

**Not attempted yet.** The leader's wait should count as progress.

**Test.** None yet: on real processes it needs an answer of that age, and the simulator does not run the command's wait.
