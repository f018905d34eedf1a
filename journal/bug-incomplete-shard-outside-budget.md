# An incomplete shard file does not count against the disk budget

Id: break2-workload-1 (a cost of its fix). Status: open.

**Found by** the model that fixed bug-returning-shard-deleted.md, by reading the code.

**How it shows.** A shard file is truncated, or has a block of zeros, and the node does not fetch that shard again, for example because the model changes. The disk can then hold
that file in addition to `--disk`, until the node restarts.

**Cause.** A user may still be copying such a file, so it counts as missing and is not deleted. Missing files count for nothing.

**Why it is open.** Counting the file without evicting it would let a damaged file block downloads. Evicting it needs a rule for when a copy has been abandoned, and a wrong
rule deletes a last copy. That was not attempted.

**Test.** `truncated_file_counts_against_the_budget` in crates/store/tests/exchange/copies.rs is expected to fail.
