# The default disk budget rose beyond the disk, or not at all

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** During a slow fetch the budget rose to the whole disk, and status said for good that it had filled up. When the owner freed less than an eighth, the cluster kept waiting for space.

**Cause.** The [budget](full-disk-at-start-fixes-budget.md) added bytes that downloads had only reserved to the free space, which still included them. Its threshold, which limits gossip, also applied while no plan fitted.

**Fix.** It adds the files' sizes. The threshold is a thousandth in a small cluster and while no plan fits.

**Cost.** A directory listing every 5 s.

**Test.** `budget_follows_a_small_gain_and_counts_no_unwritten_bytes` in crates/layerpool/tests/cluster/disks/default_budget.rs.
