# Status named only some of the machines that were left out for their failures

Id: campaign-730005. Status: fixed.

Found by a model-run fault campaign, in the cluster of seed 730005.

**Symptom.** Five laptops ran with 3 of 6 slots for over 90 s. Status blamed one laptop, although the other four could hold all
slots, so the checker reported a missed recovery. A second laptop had also been killed three times.

**Cause.** Status named the excluded nodes of the one best plan. Another plan needed another excluded node, on which `resume`
would also have helped.

**Fix.** Status names every available node that its penalty excludes, and the ends of the excluded hops of a plan without those
nodes. The checker is unchanged.

That seed passed with the fix, in one run whose timing differed.

**Cost.** One more search while slots are missing for this reason.

**Tests.** `missing_slots_name_every_machine_that_is_left_out_for_its_failures`.
