# `layerpool upgrade` ended nodes that could not start again

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** With an earlier release's file, or a disk that had turned read-only, the node exited.

**Cause.** Only `--version` had to run.

**Fix.** A file with a lower wire version is unusable. A node that cannot open its lock file cancels the upgrade before any request is refused.

**Cost.** `upgrade` no longer installs an earlier release.

**Test.** `node_that_could_not_start_again_is_not_restarted` in crates/layerpool/tests/cluster/upgrade.rs.
