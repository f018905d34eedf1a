# Repeating `model add` changed the default embedding model

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** A cluster had two embedding models. After the first one's `model add` was repeated, as status advises when its weights are missing, a request for
`text-embedding-3-small` got the second model's vectors, which have the same length. Repeating the second one's command changed nothing.

**Cause, from the code.** Models are ordered by the revision of their latest command.

**Fix.** The state also has the revision of the command that added the name, which orders the models.

**Test.** `test_models_keep_their_order_names_and_distinct_epochs` in tests/clients/media/test_added_models.py.
