# `model set --context` on a busy cluster committed chains above the budgets

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G3.

**How it showed.** Within 15 s of a chain on demand, the context went from 768 to 16,000 tokens. Machines of 60 MB got chains whose cache needs 197 MB, in a burst of up to 85 plans.

**Cause.** The [cached layouts](incomplete-chains-serve.md) had the memory figures of the former context, and every budget check trusted those figures.

**Fix.** Cached searches end with their workload. The leader and each stage compute the figures again from the model, the context and the slots.

**Cost.** None.

**Tests.** `chains_on_demand_are_searched_again_for_each_workload` and `check_refuses_each_kind_of_invalid_chain` in the planner's scenarios.
