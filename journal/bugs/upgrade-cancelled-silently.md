# One machine cancelled every `upgrade`, and nothing said so

Status: partly fixed. A frozen file system remains.

**Found by** a model-run tester of the operator's tools.

**How it showed.** With a read-only data directory on a spare, `upgrade` exited with 0, no node restarted, and status recommended the command again.

**Cause.** A node checked its directory only after the command had returned, and printed the result only to its own log.

**Fix.** It checks while a new executable is installed, and publishes the cause. Status and the command name it. The upgrade omits that machine, or is refused if it needs it.

**Cost.** A new fact in gossip. A frozen file system passes the check, and its node is back only once the disk is.

**Test.** `node_that_could_not_start_again_is_not_restarted` in crates/layerpool/tests/cluster/upgrade.rs. `upgrade_omits_a_machine_whose_disk_is_frozen` is expected to fail.
