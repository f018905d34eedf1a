# A loss during the load of a longer context does not bring back the former one

Status: open, and shown only in the simulator. `former_context_serves_after_a_loss_while_moved_streams_wait_for_a_longer_one` is an expected failure.

**Found by** a model-run tester's reading of the code.

**How it shows.** `model set --context` waits for long answers, so the old chain takes requests again. Their answers are then handed to the new chain, which starts to load, and one of its machines is lost.
If the others hold no session of the new context, nothing serves, although they would hold one of the former. Status names the shortfall and the machine.

**Cause.** `update_served_workload` confirms the selection at the handover, one load before it serves, since a withdrawal would end those answers. The state then no longer has the former selection.
A loss just after the load has the same result, and is an ordinary shortfall.

**Not attempted.** The selection would have to stay provisional while answers wait for its chain. Withdrawals, the abort of planned changes and the takeover by a standby all rely on the opposite,
so a fix risks those answers in every such change.

**Extent.** Of 1,500 seeds with a lasting fault during a change of context, service stayed absent only where the new context was the served one, was longer, and did not fit. A `model set` with the former context and one session restored it in each.
