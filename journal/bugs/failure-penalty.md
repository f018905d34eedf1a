# A machine that fails repeatedly costs both slots and replans

Id: KB29, KB32. Status: partly fixed. While no request queues, the slots of a machine that has failed twice stay missing for up to 15 minutes (H45).

**Found by** model-run fault campaigns and the planner's scenarios.

**How it showed.** After two failures a machine was left out for up to 15 minutes, so requests queued for missing slots with every machine on. A needed machine that is down
one minute in five caused three replans, where the goal was one.

**Cause.** One threshold weighed the slots against the replans without knowing the value of either: whether anybody needed the slots, and what a further failure would cost.

**Fix.** The leader now commits the [demand](../chains-on-demand.md). While no request queues, missing slots delay nobody, since short conversations share the others, and the machine
stays out. While requests queue, it returns once it has worked for its penalty times the outage that it would cause: 15 s and two reloads. On a small model that is 40 to 60 s after a second
failure, and at most 2 minutes after any. A machine in a crash loop thus interrupts its chain for at most an eighth of the time. With reloads of 44 s the wait is 4 to 14 minutes, which `resume` ends.

A higher threshold was rejected on paper: it lets two failures pass, and then readmits the machine of the example five seconds before its next failure.

**Why one replan is impossible.** Until its second failure, a machine that is down one minute in five has the history of one that rebooted once, whose slots must be back
within 90 s. So its first failure needs a repair, its return a restoration, and its second failure another repair.

For the same reason, slots that return after a second failure would cost five replans instead of three. `slots_return_with_a_machine_that_has_failed_twice` is an expected failure.
While requests queue, each failure costs one repair and one restoration, and only the first pair transfers shards.

Slots also stay missing if they need slower machines while a larger one is absent, which is deliberate: [they halved the tokens](../lost-slots.md#the-exception-for-wi-fi).

**Tests.** `machine_that_keeps_failing_returns_sooner_while_requests_queue` and `resume_returns_the_slots_of_a_machine_that_has_failed_repeatedly` in the control simulator;
`slots_that_requests_await_return_with_a_machine_that_has_failed_repeatedly` and `a_machine_that_is_down_one_minute_in_five_stays_out_until_it_is_stable` in the planner's scenarios.
