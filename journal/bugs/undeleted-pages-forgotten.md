# Pages that could not be deleted were forgotten

Id: core-7. Status: fixed.

**Found by** a model-run test that made a disk read-only for 5 s during `cache clear`.

**How it showed.** `cache` showed 0 B, and every page file stayed on the disk after it had recovered.

**Cause.** A clearing, an eviction and an expiry removed a page from the index whether or not its file was deleted.

**Fix.** The store remembers each file whose deletion failed, counts it in its stored bytes, and tries again every second.

**Cost.** None on a working disk.

**Tests.** `page_that_a_clearing_cannot_delete_is_deleted_later` in crates/page-store/tests/store.rs.
