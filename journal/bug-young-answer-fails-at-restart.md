# A young answer fails at a quick restart if a spare is ready

Id: F69. Status: open.

**Found by** a model-run test of short outages.

**How it shows.** A stage restarts within a second while the oldest answer is under 10 s old, and a spare has its layers on
disk. The stream gets a retryable `chain_failed`. Older answers wait, and continue.

**Cause.** `compute_repair_time` replaces the chain at once in this case, and a repair's commit ends the waiting streams.

**Why it is open.** Three promises meet here: a spare serves within 3 s of a kill, a waiting stream gets its error within 1 s
of a repair's commit, and a restart fails no request. The leader cannot tell a kill from a restart in those 3 s, so any two
exclude the third. No fix was built. The two candidates each change a promise:

- Resume the stream on the repaired chain. The output would be exact, but one answer would span two plans.
- Let SIGTERM announce a restart. A machine that shuts down would then stop service for 35 s, and a crash would still fail.

**Test.** `young_answer_keeps_its_plan_through_a_quick_restart_beside_a_spare` in the simulator, which is expected to fail.
