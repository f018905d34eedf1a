# A merge undoes a `model set` that an earlier release committed

Id: s4-upgrade 4. Status: fixed. The migration orders such selections by the state index of their last change, which `later_untimed_selection_outranks_its_ancestor` in `control/src/storage/migration/conversion.rs` checks. If both sides ran a command on an earlier release, the higher index remains. See [model selection](../model-selection.md).
The rest of this file describes the earlier design.

**Found by** a model-run test of upgrades. On c50e309 the voter of two machines was backed up, and `model set` selected another model.
After the upgrade the voter was restored, started alone, and committed 25 keys. When the member returned, both answered with the first
model, and status named the discarded request.

**Cause.** `find_later_request` compares request times. Earlier formats store none, so both are 0, and the adopted history keeps its request.

**Fix.** If both times are 0 and the records of model changes are equal, the newest common plan is the base of a three-way comparison.
The replaced history's request is the later one if none is pending there, its model is in a plan after the base and in no plan of the
adopted history, and the adopted history requests the base's model. A lagging member has no plan after the base, so it never matches.

**What remains.** A change of options alone, since plans do not record the requested session count. A model that is in a plan of the
adopted history, a change of model or a reload on the other side, a pending request, and histories whose common plans have expired.

**Cost.** If the earlier release also committed a `model set` for the base's model in the adopted history, such as a change of options,
the other side's new model replaces it, whichever came later.

**Tests.** `merge_keeps_an_untimed_model_change` and `untimed_request_of_a_lagging_member_is_never_merged`.
The expected failures `merge_keeps_an_untimed_option_change` and
`merge_keeps_an_untimed_change_to_a_previously_planned_model`.
