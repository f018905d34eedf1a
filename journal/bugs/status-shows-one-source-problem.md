# Status named one source problem of each node, and a layer that no model had

Status: fixed.

**Found by** model-run testers. The layer is known as H52 and J54.

**How it showed.** A second deleted model file was named only after the first was restored. After the model and its draft model were exchanged, status once said that a layer which the new model lacks could not be backed up.

**Cause.** A node published only its first problem. From the code, the backups that the leader had assigned for the former model were fetched for the new one until their next assignment; that was not reproduced.

**Fix.** It publishes all distinct problems, of sources and of backups. It fetches only the assigned shards that the model has.

**Cost.** None.

**Test.** `status_names_every_source_that_has_a_problem` and `backup_of_a_layer_that_only_the_former_model_has_is_not_fetched` in crates/layerpool/src/node/models.
