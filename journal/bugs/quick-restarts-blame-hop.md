# Quick restarts of a stage were taken for a failed hop

Id: s3-operator 6. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A stage was stopped with SIGTERM and started again every 3 s. From the third restart on the leader blamed the hop to it,
and at the fifth it committed a plan with fewer slots, while status blamed the cable. A running stream failed.

**Cause.** The record of a hop's fault lasts for 5 s, and an exit ended it only if the leader's pings went unanswered. A quicker
restart kept it, so a sign of life from an earlier process counted against the hop to a later one.

**Fix.** The record also ends when another process of the next node reports, and while that node announces its termination.
A fault campaign showed a related case: checks that ran during a restart listed all of that node's paths as blocked until the next ones, 8 s later.
A path is now checked again as soon as one of its ends has restarted.

**Cost.** None. A hop that is really blocked is blamed 3 s after the new process has reported.

**Tests.** `quick_restarts_of_a_stage_fail_no_hop` and `failed_path_is_checked_again_when_one_of_its_ends_restarts` in the simulator.
