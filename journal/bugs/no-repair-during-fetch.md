# A dead stage was not replaced while a new model was fetched

Id: F61. Status: fixed.

**Found by** a model-run load test with overlapping faults.

**How it showed.** A stage of the serving chain was killed during `model set`. Requests got `not_serving` until the fetch
ended, although two spares had the stage's layers.

**Cause.** The planner does not see a chain that has successors. Once the pending chain was aborted, it saw an outdated
chain, and proposed only another formation for the new model.

**Fix.** While an active chain is broken and faulty, the leader also plans for the served workload as if no change were
pending (`served_repair.rs`). If that repair's transfer is shorter than what the change still needs, or under 30 s during a
change of model, the pending chains are aborted and the repair commits, after the usual wait. The change is planned again
once the repair is active. Drains and improvements follow the same rule.

Always repairing first was rejected: a change to a small model must not wait for a repair that transfers for an hour.

**Cost.** Two more epochs, and a fetch that pauses during the repair. Fetched shards stay on disk.

**Tests.** `spare_replaces_a_lost_stage_during_a_fetch_and_the_change_completes_afterwards` and
`change_without_a_transfer_does_not_wait_for_a_slow_repair` in the simulator.
