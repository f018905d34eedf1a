# One machine cancelled every `upgrade`, and nothing said so

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** With a read-only data directory on a spare, `upgrade` exited with 0, no node restarted, and status recommended the command again.

**Cause.** A node checked its directory only after the command had returned, and printed the result only to its own log.

**Fix.** It checks while a new executable is installed, and publishes the cause. Status and the command name it. The upgrade omits that machine, or is refused if it needs it.

**A frozen file system** passed that check, which only opened a file, and the new process then blocked. The check now sets the lock file's time, which needs no free space, within the timeout of a write.
It runs once more after the open requests have ended.

**Cost.** A new fact in gossip.

**Tests.** In crates/layerpool/tests/cluster/upgrade.rs: `node_that_could_not_start_again_is_not_restarted`, `upgrade_stops_if_a_disk_turns_read_only_while_it_waits` and the former expected failure `upgrade_omits_a_machine_whose_disk_is_frozen`.
