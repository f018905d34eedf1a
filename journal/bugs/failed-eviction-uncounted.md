# A shard whose eviction failed no longer counted against `--disk`

Id: a lead of s3-operator. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A node evicted while its disk was read-only. Once the disk was writable again, its shards had 2.41 MB with `--disk 2.3MB`. The previous release does the same.

**Cause.** A file leaves the index before its deletion. If that failed, `finish_removal` in store/src/removal.rs excluded the path from directory scans until a restart, since they
would otherwise verify and evict it without end.

**Fix.** The exclusion expires after as long as the deletion has been failing, at most 5 minutes. The next scan counts and verifies the file, and the ordinary rules evict it again,
with a new confirmation by a peer. A successful deletion clears the record.

**Rejected.** Counting the bytes throughout would make a node on a read-only disk give up every other backup in turn. Repeating only the deletion could remove what has become the last copy.

After a read-only disk, the node also tests a write every second, and scans at once when that succeeds (J55).

**Cost.** After any other cause, the node can exceed `--disk` for up to 5 minutes. While a read-only disk is over budget, the excess files are verified and evicted again at those intervals.

**Test.** `file_whose_deletion_failed_counts_against_the_budget` and `file_that_a_read_only_disk_has_kept_counts_as_soon_as_the_disk_is_writable` in crates/store/tests/exchange/copies.rs.
