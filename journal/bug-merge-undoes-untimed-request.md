# A merge undoes a `model set` that an earlier release committed

Id: s4-upgrade 4. Status: open.

**Found by** a model-run test of upgrades. On c50e309 the voter of two machines was backed up, and `model set` selected another model.
After the upgrade the voter was restored, started alone, and committed 25 keys. When the member returned, both answered with the first
model, and status named the discarded request.

**Cause.** `find_later_request` compares request times. Earlier formats store none, so both are 0, and the adopted history keeps its request.

**Tests.** The expected failures `merge_keeps_an_untimed_model_change`, `merge_keeps_an_untimed_option_change` and
`merge_keeps_an_untimed_change_to_a_previously_planned_model`.
