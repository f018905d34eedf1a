# After a power failure during a download, `up` exited

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** The end of the partial file was zeros. `up` downloaded the rest, deleted the file for its checksum, and exited with 1.

**Cause.** A partial file with a known checksum is not synced, and every mismatch was final.

**Fix.** A resumed download that fails its checksum starts again from its first byte. A mismatch of a whole transfer is still an error.

**Cost.** The progress can stay at 100% during the second transfer.

**Test.** `resumed_download_that_fails_its_checksum_starts_again_once` in crates/hub/src/tests/hub.rs.
