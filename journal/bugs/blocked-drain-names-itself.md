# A blocked drain asked to switch on the draining machine

Id: an observation of break3-core. Status: fixed.

**Found by** a model-run test of the core.

**How it showed.** With no room elsewhere, `drain` and status said "the pool's memory is … short: switch on or resume n3", where n3 was
the draining machine, which was on and serving. A smaller machine that was off and would have made room was not named.

**Cause.** The planner lists the largest machines that take no layers until they cover the shortfall. The draining machine is one of
them, and always covers the shortfall that it has caused.

**Fix.** A draining machine that still has layers comes last in that list, so absent and paused ones are named first. If they do not
suffice, the message says that memory is short without the draining machine, names the other remedies, and says that `resume` cancels the drain.

**Cost.** None. Only the text changes.

**Test.** `blocked_drain_names_a_remedy_other_than_the_draining_machine` in the simulator.
