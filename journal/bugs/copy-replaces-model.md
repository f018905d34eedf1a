# A joiner's copy replaced the cluster's model

Id: F24. Status: fixed.

**Found by** three model-run tests. `up --join CODE --model COPY` with a damaged or older copy made every node answer from it. A renamed or
moved copy reset the sessions and the context.

**Cause.** Every new `--model` was a request, unless it had the cluster's hash and the node had no earlier source.

**Fix.** With `--join`, or on a member without options of the workload, the source is stored as a copy, which never changes an existing model. Its weights
are compared by samples with each model that the cluster requests. They are used whatever the copy's metadata, which includes the directory's name.
A copy that differs is named in the log and in every node's status. Otherwise a changed `--model` keeps the options that it does not name.

A model-run test of this fix found three more cases, and a review a fourth.

- models-2, a regression: `up --model NEW` first reopened the former source, which repeated a deleted download or waited for its hub. It now
  reopens only files that are present or relayed, and waits at most 10 s for that.
- models-3: earlier releases did not record whether a member's source is a copy, so its edits still changed the model. Such a source becomes a copy
  once another member, whose source is not known as a copy, supplies the same model.
- models-4, a regression: after `up --model B` had inherited 2 sessions, `up --model B --sessions 6` counted as a repetition, since 6 is the default.
  The settings now record whether the option was omitted.
- That check came after the member had followed its file, so a copy that was edited before the first start on the new release still changed the model. Each node now gossips whether it has
  opened its stored source, and with which hash. A member whose source may be a copy requests a new hash only when every other member has done so, none has the cluster's model,
  and none would request a third hash. Status names the source after 10 s of waiting.

**Cost.** A member's bare `up --model` no longer changes the model; `model set` does that. While a member is off, a change of such a source is not followed, also one that
the upgrade causes. A source that is the only one left counts as the original. If it was the original and two members supply the model, both may become copies, and an edit then needs `model set`.

**Tests.** `model_changes::copy_with_other_weights_is_named_and_a_moved_copy_changes_nothing`,
`creator_that_moves_its_file_keeps_the_sessions_and_context`, `copy_from_an_earlier_release_does_not_change_the_model`,
`copy_that_is_edited_before_the_first_start_after_an_upgrade_does_not_change_the_model`, `edit_of_the_only_source_of_an_earlier_release_is_followed` and
`explicit_default_session_count_replaces_an_inherited_one`; `hub_sources::change_of_model_does_not_download_the_deleted_former_one`.
