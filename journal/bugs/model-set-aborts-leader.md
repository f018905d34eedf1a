# `model set` to a model with fewer layers aborted the leader of a busy cluster

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G2.

**How it showed.** Within 15 s of a chain on demand, `model set` went from 40 layers to 24. The leader ended with `index out of bounds` in the cost model.

**Cause.** The planner predicted the speed of the [former model's cached layouts](incomplete-chains-serve.md) with the new profile.

**Fix.** Cached searches end with their workload. A panic in a planner job no longer aborts the node: the job loses its result, and status says that the planner failed. The simulator runs the jobs directly, so a panic still fails its tests.

**Cost.** None.

**Test.** `every_chain_has_its_own_model_through_random_changes` in the simulator. The handling of a panic has no test.
