# An update by deletion downloaded a commit that the pool cannot hold

Id: a lead of the upgrade test. Status: fixed.

Found by reading, in a model-run test of upgrades.

**Cause.** Only a source that replaces a request waited for capacity. A stored source whose cache was deleted did not.

**Fix.** If the stored source supplied the cluster's model and its layers are now larger, the download waits for a pool
that can hold them, and status says so. A download of the same size does not wait, since it may restore the served model.

**Cost.** Such an update waits while needed machines are off.

**Test.** `new_commit_is_downloaded_only_once_the_pool_can_hold_it` in crates/layerpool/tests/operations/hub_sources.rs.
