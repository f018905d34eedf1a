# `upgrade` left an added model's machine on another wire version

Status: fixed.

**Found by** a model-run upgrade.

**How it showed.** The added model's requests waited about 35 s and failed, until its machine was upgraded too. The default model's were not delayed.

**Cause.** The readiness check required the voters and a chain of the default model only.

**Fix.** It also requires the stages of each added model's intact chain.

**Cost.** The earlier release performs an upgrade, so this applies from the next one.

**Test.** `upgrade_needs_the_machine_of_an_added_model` in crates/layerpool/tests/cluster/upgrade.rs.
