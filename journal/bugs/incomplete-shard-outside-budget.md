# An incomplete shard file did not count against the disk budget

Id: break2-workload-1 (a cost of its fix). Status: fixed.

**Found by** the model that fixed returning-shard-deleted.md, by reading the code.

**How it showed.** A shard file was truncated, or had a block of zeros, and the node did not fetch that shard again, for example because the model changed. The disk could then hold
that file in addition to `--disk`, until the node restarted.

**Cause.** A user may still be copying such a file, so it counted as missing and was not deleted. Missing files counted for nothing.

**Fix.** Every file with a shard's name counts, and is evicted by the rule for an intact one. That of a current model goes only after a peer or the node's own source has
confirmed an intact copy, so no rule for abandoned copies is needed. That of a former model needs no confirmation, as it would not once it was complete.

**Cost.** An incomplete file without another copy can block a download, as an intact last copy does. While a download replaces a file, only the download counts, so the disk
holds up to that shard more until it ends. Otherwise a full budget would prevent the repair.

**Tests.** `truncated_file_counts_against_the_budget`, `incomplete_file_is_evicted_only_if_an_intact_copy_is_confirmed` and
`incomplete_file_blocks_neither_its_replacement_nor_another_model` in crates/store/tests/exchange/copies.rs.
