# Two chains of added models had one epoch

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** The machine of two added models paused and resumed. Both models then reported the same `system_fingerprint` with different chains, although each chain is a plan of its own.

**Cause, from the code.** The epoch is a constant plus the index of the state, and one step can place several models.

**Fix.** Each state has an epoch for each model. The default model's epoch is added, so that these also jump after a restore.

**Test.** `test_models_keep_their_order_names_and_distinct_epochs` in tests/clients/media/test_added_models.py.
