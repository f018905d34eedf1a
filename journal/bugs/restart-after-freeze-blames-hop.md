# A restart soon after a freeze was taken for a failed hop

Id: a find of the test of short outages. Status: fixed.

Found by a model-run test of short outages, which failed once in CI.

**Symptom.** A stage was frozen, resumed, and killed 3 to 5 s later. Its chain was replaced at once by one on the same machines,
and the running answers failed. A script repeated that in 6 of 12 trials with such a gap, and in none of 6 with a shorter one.

**Cause.** A hop's fault that returns within 5 s counts as the same fault, with its earlier sign of life from the next node. So
the hop failed before the node was found silent. A closed connection also counted as an exited stage, for which young answers do
not wait, although the repair had no spare.

**Fix.** A fault that returns as a closed connection needs a new sign of life. A stage counts as exited only while it is silent.
The simulator did not show the bug, so the test uses real processes.

**Cost.** Young answers wait up to 10 s for a hop that refuses connections, as for one that drops packets.

**Tests.** `answers_outlast_a_restart_of_a_stage_three_seconds_after_its_freeze`.
