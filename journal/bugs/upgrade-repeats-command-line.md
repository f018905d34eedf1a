# `layerpool upgrade` ran the first `up --model` again

Status: fixed. Known as G10.

**Found by** a model-run tester of the operator's tools.

**How it showed.** After `model set`, the first model's directory or `--placement` file was moved, edited or deleted. The upgrade then returned the
cluster to the first model, or the node exited.

**Cause.** `exec` passes the original arguments, and the new process resolved their paths and read their files again.

**Fix.** The node sets `LAYERPOOL_RESTART_STATE`, and its successor then ignores the model options, `--new` and `--join`. The variable also carries a drain.
The node stores its settings first, and cancels the upgrade if it cannot.

The release with wire version 9 sets no variable. Its restart is recognized by five facts together: `settings.json` has no `wire_version`, the program's path is
absolute, the process is over 2 s old, it is older than the node's last write, and on Linux it has had other threads. `exec` keeps a process's start time and
its count of context switches. A tester had shown that the first four also hold for an ordinary restart script.

**Rejected.** Comparing the arguments as text: an edited placement file with a manual `up` is a documented command. A note that `--version` leaves for its
parent: that probe does not know the data directory.

**Cost.** A new field in `settings.json`, which earlier releases ignore. A launcher with threads, or outside Linux any shell, that has outlived a node of wire version 9, and then calls `exec` with the absolute
path, looks the same once: its new `--model` is ignored, and `model set` selects it. The restart by that release still ends a drain, which it holds only in memory.

**Tests.** `upgrade_of_one_machine_after_another_undoes_no_command` in crates/layerpool/tests/cluster/upgrade.rs, and
`model_option_is_no_command_only_in_the_restart_by_that_release` in crates/layerpool/tests/cli/data_directory/version_5.rs. A model-run script upgraded four
running nodes of aaf55d4e with a moved and with a deleted directory; the model, `memory` and `pause` stayed.
