# Slots that needed three rebuilt chains stayed missing while a machine was absent

Status: fixed.

**Found by** a model's comparison of the manual's pages (X17).

**Cause.** Rebuilding costs each chain its cached pages, so the planner did not try it for the slots of a broken chain, however long its machines stayed away.

**Fix.** It does once the plan has been incomplete for ten minutes. A new leader starts that time again.

**Test.** `three_intact_chains_are_rebuilt_for_a_slot_after_a_long_absence` in the planner's scenarios.
