# A model command whose source hung blocked `upgrade`

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** With a hub that was down from the first request, the restart came after 120 s. With a silent hub or a file that hung, it did not come within 150 s.

**Cause.** Only the download was watched, and only while it reported a wait. The inspection of the header precedes it.

**Fix.** Each inspection is watched too, and 30 s without any progress count as a stall.

**Test.** `upgrade_ends_model_commands_whose_source_hangs` in crates/layerpool/tests/cluster/upgrade.rs.
