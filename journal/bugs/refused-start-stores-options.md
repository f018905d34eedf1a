# A refused `up` stored its options

Status: fixed for a refusal before the node runs. [A later one](late-refusal-keeps-options.md) still keeps the options. Known as G16.

**Found by** a model-run tester of the operator's tools.

**How it showed.** `up --join` with another cluster's code was refused, but its `--memory` and `--name` replaced the stored ones. So did a start whose port was in use.

**Cause.** The options were written before the checks.

**Fix.** They stay in memory until the cluster id is checked and both addresses have been bound once.

**Cost.** None.

**Test.** `refused_start_changes_no_setting` in crates/layerpool/tests/cli/up_errors.rs.
