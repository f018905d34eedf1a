# Two chains of added models had one epoch

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** The machine of two added models paused and resumed. Both models then reported the same `system_fingerprint` with different chains, although each chain is a plan of its own.

**Cause, from the code.** The epoch is a constant plus the index of the state, and one step can place several models.

**Fix.** Each state has an epoch for each model. The default model's epoch is added, so that these also jump after a restore.

**Test.** `test_models_keep_their_order_names_and_distinct_epochs` in tests/clients/media/test_added_models.py.

**It returned** at aaf55d4e, where a model-run tester restored the only voter's disk: four models then answered under one epoch, which `/cluster/plans` did not list. Known as G6.
The epoch included the default model's last epoch, which jumps only with that model's next plan. It now follows the next one, and exceeds every earlier epoch of an added model.
Each chain has a record in a new optional table, which `/cluster/plans` lists and `plan_hash` names. Chains that aaf55d4e has placed get one when they next move.
The tests are `epochs_do_not_repeat_after_a_restore_of_the_only_voter` in the simulator, and `test_plan_history_lists_the_chain`.
