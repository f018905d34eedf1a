# A refused `model set --sessions` committed two plans

Id: F78. Status: fixed.

**Found by** model-run tests of the control plane and of the operator's commands. The healthy chain was replaced twice before "nothing was
changed". Of two such commands, the second restored the first one's refused count.

**Cause.** The change was committed before any check. The leader adopts a new session count at once, and planned the difference as lost slots.

**Fix.** The command runs the planner on the live members first, and refuses a shortage of memory, or for the same model one of disk space or a
forced placement that fails. A session count that passes is never rolled back: if the leader cannot provide every slot yet, the command succeeds
and says why. Another model's disk space is left to the leader, which commits no plan unless it fits.

**Cost.** A refusal takes 5 s, in which a machine that has just joined can be measured.

**Test.** `model_changes::refused_session_count_commits_no_plan`.
It failed in one of 16 runs under load, when the second machine joined just after the first plan. The plan that lists a standby on it follows about 4 s later, also without any command and at 9a8a042d.
The test now counts the plans only once a second chain is listed.
