# A young answer failed at a quick restart if a spare was ready

Id: F69. Status: fixed; the last section replaces the earlier ones.

**Found by** a model-run test of short outages.

**How it showed.** A stage got SIGTERM and restarted within a second, while the oldest answer was under 10 s old and a spare had its
layers on disk. The stream got a retryable `chain_failed`. Older answers waited, and continued.

**Cause.** `compute_repair_time` replaces the chain at once in this case, and a repair's commit ends the waiting streams. The leader
could not tell a restart from a kill.

**Fix.** At SIGTERM a node publishes `is_terminating`, and ends by that signal 0.3 s later. Answers of any age then get the usual
35 s. With no answer running, the spare still takes over at once.

**What remains.** After a kill, a spare must serve within 3 s. It takes the memory of the surviving stages, and a stream may not
continue under another epoch. Nothing shows in those 3 s whether the process will return; the installed service restarts it after 5 s.
Either the takeover or those answers must yield, and a retry of an answer under 10 s old costs less than 35 s without service.

**Cost.** SIGTERM takes 0.3 s. A machine that shuts down for good under young answers stops its chain for 35 s, as under older ones.
If the announcement is lost, the answers fail as before.

**Test.** `young_stream_outlasts_a_restart_by_sigterm_beside_a_spare`, and `young_stream_keeps_its_plan_through_a_restart_by_sigterm_beside_a_spare`
in the simulator. `young_stream_keeps_its_plan_through_a_quick_restart_beside_a_spare` shows the remainder, and is expected to fail.

**With [standby chains](../standby-chains.md).** A takeover ends no answer, so its age no longer matters, nor how the process ended. An answer whose plan lists no standby waits 35 s. The expected failure is now an ordinary test.
