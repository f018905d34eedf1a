# A restart during the fetch of a new model stopped service

Id: F60. Status: fixed.

**Found by** a model-run load test, and a model-run test of the operator's commands.

**How it showed.** During `model set`, a stage that had its new shards restarted. The serving chain stayed broken until the
slowest node had finished its fetch, which takes hours for a large model.

**Cause.** The pending chain took the restarted node's memory first, as in restart-during-drain-deadlocks.md. If the
node was the source, it also reopened only the new model's file.

**Fix.** A pending chain frees its memory for an active one that waits. The source keeps both files until the new model is
served (`pending_sources.rs`).

A longer absence aborts the pending chain. Its successor could commit while the returned stage reloaded, counted as a
repair, and ended the waiting streams. A change that is no repair now waits while answers wait for such a reload.

**Cost.** `model set` and `drain` wait for that reload.

**Tests.** `served_chain_returns_after_a_restart_during_a_fetch` and
`change_is_not_planned_again_while_streams_wait_for_a_reload` in the simulator.
