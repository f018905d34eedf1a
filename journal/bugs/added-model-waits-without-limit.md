# Waits for an added model had no limit

Status: fixed.

**Found by** model-run testers, at aaf55d4e. Known as G62.

**How it showed.** A model whose source was lost during its first transfer was "loading" for good. `drain` and Ctrl-C hung if the quorum was lost while an added model moved. An embedding request waited for 45 s for weights that `model add` had replaced.

**Cause.** The leader acted only on a report that a stage had linked or failed. `drain` waited for as long as a successor existed. An embedding request waited for a route to the former weights.

**Fix.** Added chains get the default model's verdicts, including its stall timeout. A pending chain without a source is aborted, and status names that cause. `drain` uses the default model's wait, which ends without a quorum. A request for a replaced encoder gets `model_changed` at once.
The script that showed that wait expects the request to outlast the command, so its set-up now fails. Without that assertion, it reports no wait.

**Cost.** None.

**Tests.** `transfer_that_stalls_or_loses_its_source_is_aborted_and_excludes_no_machine_for_the_default_model` in the simulator, and tests/clients/media/test_added_lifecycle.py.
