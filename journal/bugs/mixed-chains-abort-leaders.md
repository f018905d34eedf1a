# Chains of two models aborted one leader after another

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G4.

**How it showed.** A replica returned while `model set` loaded a model with fewer layers. The leader ended with `index out of bounds`, and so did the next ones, until no quorum was left.

**Cause.** The return aborted one of the two new chains, so the plan had chains of both models. `plan_standbys` searched standbys for the former model's chains with the new profile. The state was committed, so every leader repeated that.

**Fix.** No search starts from a chain or a standby that fails the check against its workload. A [panic of the planner](model-set-aborts-leader.md) no longer aborts a node.

**Cost.** None.

**Test.** `every_entry_point_accepts_foreign_and_invalid_chains` in the planner's scenarios.
