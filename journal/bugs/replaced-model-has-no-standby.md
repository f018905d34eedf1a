# An answer of a replaced model had no standby

Status: partly fixed. If the remaining machines cannot hold both models, the answer still fails. `stream_of_a_replaced_model_outlasts_a_pause_without_spare_memory` is an expected failure.

**Found by** a model's review of the history (H38), and by the simulator's concurrent commands.

**How it showed.** After `model set` with another model or context, the new chain serves while the old one finishes its answers. If a stage of the old one was then paused or lost for good, those answers ended with a retryable error, although their plan lists a standby.

**Cause.** Only the served and the requested workload are planned, and all active chains have one model.

**Fix.** No third workload is needed, since the listing has the standby with its memory. `drain_takeover.rs` puts it into service as a draining chain, without a plan. It therefore takes no request, and routers use it for a stream that has no other chain. Its drain does not end until the streams have had the time to arrive.

The new model's chain often has the memory that the standby needs. The planner is then asked, with lower budgets on those machines, for a placement that keeps all slots. The answers wait for that for up to three minutes.

**Failed attempts.** Taking the memory first blocked the new model's repair for the length of the answers, when the lost machine had stages of both. That repair now goes first. Draining the standby's machines entirely, instead of lowering their budgets, cost slots and found no placement in small fleets.

**Why the rest remains.** Without memory for both, either these answers fail, or every request for the selected model waits until they end. A few retryable errors cost less.

The memory is also free only once the new model's own answers on those machines have ended. `stream_of_a_replaced_model_outlasts_a_pause_beside_long_streams_of_the_new_one` shows that wait, as an expected failure.

**Cost.** Freeing the memory takes a further plan and one reload of the new model.

**Tests.** `stream_of_a_replaced_model_outlasts_a_pause` and `stream_of_a_replaced_model_outlasts_the_loss_of_any_stage` in the simulator; `answer_of_a_replaced_model_moves_to_its_standby`.
