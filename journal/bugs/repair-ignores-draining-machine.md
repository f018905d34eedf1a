# A stage that died during a drain stopped service until `resume`

Id: a find of the simulation of faults during changes. Status: fixed.

Found by a model-run test of faults during changes, in the simulator.

**Symptom.** With one spare, a machine was drained and another stage died. Nothing served, although the remaining machines held
the model.

**Cause.** No plan named a draining machine, even if its drain was unfinished and no other had room.

**Fix.** If every chain is broken and no repair exists otherwise, draining machines that still have layers count as available,
unless they are exiting. The drain continues once there is room.

**Cost.** Such a machine can get other layers than it had, within its budget.

**Tests.** `service_returns_within_ninety_seconds_of_a_lasting_fault_during_any_change`, which failed at seed 2.
