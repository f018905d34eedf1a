# A machine that fails repeatedly costs both slots and replans

Id: KB29, KB32. Status: partly fixed.

**Found by** model-run fault campaigns and the planner's scenarios.

**How it shows.** After two failures a machine is left out for up to 15 minutes, so slots are missing with every machine on. A needed machine that is down
one minute in five causes three replans, where the goal is one.

**Fixed.** `resume` had no effect on the penalty. Each run now raises a count in the node's facts, at which the leader clears the penalties of the node and its hops. A `resume`
that coincides with a change of leader can be missed, and must be repeated. Slots also stayed missing if three or more intact chains had to be rebuilt; if no chain is broken, a
restoration now tries 3, 6, 12, ... and all of them. The cost is those chains' cached pages.

**Why one replan is impossible.** Until its second failure, a machine that is down one minute in five has the history of one that rebooted once, whose slots must be back
within 90 s. So its first failure needs a repair, its return a restoration, and its second failure another repair. That is three, and no more follow.

**Why the penalty stays.** Without it, that machine causes two replans every five minutes for good. Each repair stops the whole chain for at least 10 s and fails its running
answers, whereas missing slots only make requests queue. Slots within 90 s of every return and a bounded number of replans exclude each other; `resume` lets the owner choose.

**Also open.** Slots stay missing if they need slower machines while a larger one is absent, which is deliberate: [they halved the tokens](../lost-slots.md#the-exception-for-wi-fi).
One run with noisy Wi-Fi replanned once for an unknown reason, and two later ones did not.

**Tests.** `resume_returns_the_slots_of_a_machine_that_has_failed_repeatedly` in the control simulator, and `a_slot_returns_if_three_intact_chains_must_be_rebuilt_for_it`.
`slots_return_with_a_machine_that_has_failed_twice` and `needed_machine_that_is_down_one_minute_in_five_causes_one_replan` are expected to fail.
