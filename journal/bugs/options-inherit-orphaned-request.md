# `model set --sessions` applied to a requested model that had lost its source

Id: part of s3-operator-4. Status: fixed. The [committed selection](../model-selection.md) names the machine of its source, and the expected failure passes.
The rest of this file describes the earlier design.

**Found by** a model-run test of the operator's commands.

**How it showed.** The machine that requested model B is removed before B serves. Model A keeps serving, but `model set --sessions N` is refused with "cannot serve B".

**Cause.** Without a source, `build_workload` in layerpool/src/node/replan/model_change.rs changes the options of the requested model. That is how a user makes a waiting model fit.
Nothing withdraws a request whose machine is gone.

**Fix.** The command applies to the served model, and so ends the request, if for 10 s no member announces some weight shard of the requested model, although every member runs and none
opens a source. Its output names the model. A node also remembers which members it has seen announce every shard of the requested model. Once one of those is removed,
a member that is off counts only if it had a source or announced the shards, or if its facts are unknown.

**Cost.** The command takes 10 s longer in that state. On a node that has restarted since the removal, it still applies to the requested model while any member is off: the state does not record which machine supplies a request, and
falling back would cancel a change that resumes when that member returns. A restarted source that reports no progress for 10 s counts as lost.

**Tests.** `model_changes::session_count_applies_to_the_served_model_if_the_requested_one_has_lost_its_source` and `absent_member_does_not_count_as_a_source_once_the_source_is_removed`.
`restarted_node_knows_that_the_source_of_a_requested_model_was_removed` is the expected failure.
