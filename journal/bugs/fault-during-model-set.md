# A fault during `model set` left no chain, or the refused model serving

Id: F62. Status: fixed.

**Found by** a model-run test of the control plane. One of three machines died after the old chain had been retired. The command said
"nothing was changed". Then either no chain ever formed, although the old model fitted four slots, or the new model served.

**Cause.** The rollback ignored what had happened to the chains. Without a chain to repair, the planner accepts only a plan with all slots.

**Fix.** If no chain is active and none can load, the leader plans the served workload with as many slots as fit, also if the command's node has
died. The rollback is conditional at the leader, and does nothing once the new workload is served; the command then succeeds and says that
slots are missing. It says "nothing was changed" only if no plan was committed.

**Cost.** In that state each decision runs a binary search over the slot count.

**Test.** The simulation's `old_model_serves_fewer_slots_if_a_machine_fails_after_its_chain_was_retired` and
`only_a_workload_that_is_requested_and_not_served_is_withdrawn`.
