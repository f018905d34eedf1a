# Grammar workers' memory is outside the budget

Id: KB5, F39 (budget). Status: open.

**Found by** the journal of constrained decoding, and again by a model-run test under load.

**Cause.** No plan reserves memory for grammars. Each constrained session now has a [worker](bug-schema-unbounded-cost.md) of at most 64 MiB of heap beside
its token tries, where it had no bound, but six of them on one last stage still exceed the fixed overhead. An ordinary schema needs about 15 MB.

**Not attempted yet.** The last stage's scratch memory would have to grow by a worker for each slot, which changes every plan and does not fit the scaled-down
budgets of the tests. The alternative is to admit workers against the part of the budget that no plan assigns.

**Expected failure.** `schemas::workers_of_concurrent_sessions_stay_within_the_fixed_overhead`.
