# A restart forgot the change that `up --model` was downloading

Id: models-5. Status: fixed.

**Found by** a model-run test of model sources.

**How it showed.** The cluster had a model, and a node restarted while `up --model hf:NEW` was downloading. `up` alone, as the service runs it,
then served the former model without a warning.

**Cause.** The request was stored only once its source was open.

**Fix.** The settings hold the request from the start of the command until it has an outcome, with the revision of the request that it replaces.
`up` alone resumes it. If the revision has changed or the source cannot be opened, the node warns and serves its stored source.
`up` with any `--model` withdraws it, so the former command still cancels a download.

**Cost.** A new optional field in `settings.json`. An upgrade that updates the model's profile also changes the revision, so it abandons the change with that warning.

**Test.** `hub_sources::interrupted_change_is_resumed_unless_the_former_model_is_named`.
