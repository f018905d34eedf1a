# Status and the dashboard called a loss covered that was not

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G74.

**How it showed.** "standby ready" stood beside the only voter, whose death failed every stream. The badge also omitted that the standby had fewer slots, and that the machine's added model had none. A dead machine's added model was listed as serving.

**Cause.** Coverage looked only at the standby's own machines, although a takeover is a commit. The page used one bit of the row.

**Fix.** A loss has no slots unless most voters would still run. The badge has the slot count and the added models that are not covered. An added model is not `serving` while gossip shows a stage as dead or paused.

**Cost.** A cluster of two machines now reports no standby for its voter.

**Test.** `loss_is_covered_only_while_a_quorum_would_remain` in crates/layerpool/tests/cluster/operations/coverage.rs, and the test of a machine's row in tests/clients/pages/dashboard.test.js.
`test_added_model_of_an_absent_machine_is_not_serving_without_a_leader` is in tests/clients/media/test_absent_machines.py.
