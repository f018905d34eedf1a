# A merge of histories discarded a confirmed `model set`

Id: history-2 (a regression of the fix to F66), and a remainder of F14. Status: fixed.

Found by a model-run test of recorded histories.

**Symptom.** A pair's voter could not write, and handed over its vote. It was rebooted while the other machine was off, and `model set`
succeeded. When the other machine returned, the former model served again. Nobody had run `recover`.

**Cause.** The voter cannot record a handover, so it forks the history. The merge kept the workload of the surviving history,
although only the discarded one had changed it.

**Fix.** The state has the time of its latest `model set`, which always exceeds that of the previous one, and that of the served model's.
A node that discards a history whose served model was set after every command of the other stores that request, and repeats it to the
leader. Any later command replaces it. A request that never served was never confirmed, and is discarded.

**Failed attempt.** Taking the times from the plans needed no new state. A model-run test of it lost the request once 64 plans had
followed the previous one, and let an interrupted earlier request win after a replan.

A test of the second version found that a withdrawn command outranked a confirmed one. It no longer counts.

**Rejected.** Letting the history with the newer plans outrank the other. Only a leader can do that, and only before a heartbeat of
the other history deposes it.

**Cost.** Storage format 4. The former model's plan is in force until the request commits. If both sides have changed the model,
wrong clocks can select the earlier change, which status then names.

**Tests.** `later_request_survives_a_merge`, `only_a_served_request_that_follows_every_other_command_is_merged`, `format_3_is_migrated`.
