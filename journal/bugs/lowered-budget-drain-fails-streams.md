# After `memory`, another stage's short restart failed the draining streams

Id: serving-5 (a gap in F75). Status: fixed.

**Found by** a model-run test of the fixes to changes of plan.

**How it showed.** After `layerpool memory SIZE` had started a drain, a 2 s restart of another stage failed the running streams
with a retryable error. After `drain` they survived.

**Cause.** The diagnosis listed the lowered budget among the refusals, and a chain with a refusal is not awaited. But that node
keeps its layers until the drain ends. The same held before the drain, while the successor fetched.

**Fix.** A lowered budget is no refusal for a chain that drains or has interrupted answers, unless that node has exited or lost
its layers: it could not load them again. The planner sees the budget in any case.

**Cost.** The owner gets the memory back up to 60 s later if another stage stays away. A restarted process must obey the new budget, so after a restart of the reduced node itself (J47) the streams need their standby. In the simulator it takes them. That test was never seen to fail, so plans with standbys had probably fixed this already.

**Test.** `streams_outlast_a_restart_of_another_stage_after_a_lowered_budget` and `stream_outlasts_a_restart_of_the_stage_that_has_lowered_its_budget` in the simulator, and the case `faults-during-memory`.
