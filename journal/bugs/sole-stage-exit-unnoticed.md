# The exit of a chain's only machine was noticed after 6 s

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** The standby of a model that fits one machine took over 6.5 s after a kill, as after a freeze. The promise is 3 s.

**Cause.** Only another stage reports a closed hop. The leader waited for the report to become overdue.

**Fix.** Any node whose connection to such a machine is refused tells the leader, which pings it at once. Silence then counts as an exit. An idle chain is noticed with its first request.

**Rejected.** Pinging such machines every second. It cannot tell an exit from a stall of two seconds, which would then move the layers.

**Test.** `standby_takes_over_within_a_second_of_the_kill_of_the_only_stage` in the simulator.
