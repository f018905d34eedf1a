# An answer of a replaced model has no standby

Status: open.

**Found by** a model's review of the history (H38), and by the simulator's concurrent commands.

**How it shows.** After `model set` with another model or context, the new chain serves while the old one finishes its answers. If a stage of the old one is then paused or lost for good, those answers end with a retryable error, although their plan lists a standby.

**Cause.** Only the served and the requested workload are planned, and all active chains have one model. A standby of the former one would have to load beside the new chain, for which no memory is reserved, in a phase that routers do not move streams to.

**Not attempted.** It needs a third workload in the planner, the budget check and the pinned shards. While the old model is still the served one, its standby does take over.

**Test.** `answer_of_a_replaced_model_outlasts_a_pause` in the simulator is an expected failure.
