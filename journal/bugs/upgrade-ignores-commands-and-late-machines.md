# `layerpool upgrade` refused a late machine, missed a symbolic link and interrupted commands

Status: fixed. Known as G65.

**Found by** two model-run testers.

**How it showed.** The command demanded a new executable on machines that already ran it. A file that replaced a symbolic link went unnoticed. A restart undid
Ctrl-C and `leave`, and made `model set` fail although it took effect.

**Causes.** Every node without an unstarted file counted as outdated. The watched path was the link's target. Nothing told the upgrade of running commands.

**Fix.** `--version` names the wire version. If that stays, the other machines can talk to the restarted ones, so only a machine with a broken file blocks the
command. The node watches the path under which it was started, and the service stores that path too. A first barrier waits for the running commands while the
nodes serve, and commands that need a plan are refused after it.

**Rejected.** Comparing hashes of the executables: `cargo install` on each machine, or a second operating system, gives one release several.

**Cost.** A long `model set` delays the upgrade. With an unchanged wire version, the command no longer waits for every voter's file.

**Tests.** `upgrade_of_one_machine_after_another_undoes_no_command`, `upgrade_waits_for_ctrl_c_and_does_not_restart_that_node` and
`upgrade_waits_for_a_running_model_change` in crates/layerpool/tests/cluster/upgrade.rs.
