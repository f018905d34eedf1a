# The default model answered a request for an added model

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** A node was off, frozen or cut off while `layerpool model add SOURCE --name small` was confirmed. Afterwards it answered requests for `small` with the
default model and status 200: 18 and 13 times after a restart, 18 times and once after a freeze, and in both runs for a request that had waited through the partition.
No answer was wrong if the node had been present.

**Cause, from the code.** `select_model` resolves the name in the node's own view, and an unknown name selects the default model. Nothing checks that choice against a newer state.

**Fix.** Such a request carries the hash of its name. A first stage whose state has that name answers `ModelChanged`, and the client's node resolves the name again.
An embedding request gets the retryable `model_changed`.

**Rejected.** A barrier through the leader for each unknown name. It costs a commit, most clients send such a name, and chains must serve without a quorum.

**Limit.** The name is missed if the first stage has not learned of it either, as when both machines are cut off from the voters. The response's `model` names the model that answered.

**Test.** `test_node_that_missed_the_addition_never_answers_with_the_default_model` in tests/clients/media/test_added_models.py. The case of embeddings has none.
