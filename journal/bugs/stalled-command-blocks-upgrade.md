# An abandoned `model add` blocked `upgrade` while the hub was down

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** After Ctrl-C, the command waited up to 24 hours for its hub, and the upgrade for the command. Nothing could cancel it.

**Cause.** A command outlives its caller, so that a long download is not lost.

**Fix.** Once its download has waited for the hub or for space for 10 s of an upgrade, the command fails. It has committed nothing at that point.

**Cost.** The command must be repeated.

**Test.** `upgrade_ends_a_command_whose_hub_is_down` in crates/layerpool/tests/cluster/operations/hub_sources.rs.
