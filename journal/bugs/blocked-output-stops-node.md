# A stopped terminal or a stalled log file froze a node

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** After Ctrl-S in a spare's terminal, `upgrade` refused every request without a limit. With more logging, the node stopped answering at all.

**Cause.** The runtime's threads wrote the log, and the task that handles upgrades and Ctrl-C wrote the progress.

**Fix.** One thread writes a node's output. Its queue holds 1,024 entries, and drops further ones.

**Cost.** One more thread. Lines are lost while the output is blocked.

**Test.** `node_whose_output_is_blocked_serves_and_restarts` in crates/layerpool/tests/cluster/upgrade.rs.
