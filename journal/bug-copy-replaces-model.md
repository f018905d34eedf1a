# A joiner's copy replaced the cluster's model

Id: F24. Status: fixed.

**Found by** three model-run tests. `up --join CODE --model COPY` with a damaged or older copy made every node answer from it. A renamed or
moved copy reset the sessions and the context.

**Cause.** Every new `--model` was a request, unless it had the cluster's hash and the node had no earlier source.

**Fix.** With `--join`, or on a member without options of the workload, the source is stored as a copy, which never changes an existing model. Its weights
are compared by samples with each model that the cluster requests. They are used whatever the copy's metadata, which includes the directory's name.
A copy that differs is named in the log and in every node's status. Otherwise a changed `--model` keeps the options that it does not name.

**Cost.** A member's bare `up --model` no longer changes the model; `model set` does that. Earlier releases did not record whether a member's source
is a copy, so a stored one remains a source until `up` names another path: an edit of its metadata is still followed.

**Tests.** `model_changes::copy_with_other_weights_is_named_and_a_moved_copy_changes_nothing` and
`creator_that_moves_its_file_keeps_the_sessions_and_context`.
