# A short freeze added standby chains

Status: fixed.

**Found by** restoring the simulator's bounds on the epoch (H70), which had been replaced by "no new chain".

**How it showed.** After a freeze of the leader's stage for 6 s, or two freezes of another, a further plan listed standbys that differed from the existing ones only in their order. Each may copy shards.

**Cause.** Checks of a frozen node's paths fail. A standby over such a path counted as unusable at once, while one with an absent node is kept for 30 s.

**Fix.** A chain gets no further standbys while a stage has a path that failed, or a failed path and a return, within 30 s. This is decided when the planner's job starts; a first version decided at its end, when the failure had often just been cleared.

**Cost.** After a real path failure, the substitute standby is listed up to 30 s later.

**Tests.** `stage_that_is_frozen_cut_off_or_down_for_up_to_thirty_seconds_keeps_its_plan` and the two scenarios with several freezes.
