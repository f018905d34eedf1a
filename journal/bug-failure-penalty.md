# A machine that fails repeatedly costs both slots and replans

Id: KB29, KB32. Status: open.

**Found by** model-run fault campaigns and the planner's scenarios.

**How it shows.** After two failures a machine is left out for up to 15 minutes, even after `resume`, so slots are missing with every
machine on. A needed machine that is down one minute in five causes three replans, where the goal is one.

**Cause.** `RESTORATION_PENALTY_LIMIT` readmits a machine for the sake of slots after its first failure, and not after its second.

**Why it is open.** No fix was built. The two goals exclude each other for such a machine: each readmission costs two replans.

**Also open.** Slots stay missing if three intact chains must be rebuilt, or if slower machines are needed while a larger one is
absent. One run with noisy Wi-Fi replanned once for an unknown reason, and two later ones did not. These have no expected failure.

**Tests.** `slots_return_with_a_machine_that_has_failed_twice` (3 of 6 slots after four minutes) and
`needed_machine_that_is_down_one_minute_in_five_causes_one_replan` in the planner's scenarios, which are expected to fail.
