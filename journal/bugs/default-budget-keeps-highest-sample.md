# The default disk budget kept its highest sample

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** After eight prompts, the budget was 353 MB on a Btrfs disk with room for 334 MB, and 444 MB where `shards/` linked to a drive with 378 MB.

**Cause.** It only rose, so one sample during writes that Btrfs had not yet subtracted from the free space was permanent. Pages counted even on another file system.

**Fix.** A rise is taken back, down to the budget of the start or what the store uses. Pages count only on the shards' file system. On Btrfs the budget can be too high until the next flush.

**Test.** `budget_counts_no_pages_of_another_disk_and_no_space_that_is_gone_again` in crates/layerpool/tests/cluster/disks/default_budget.rs.
