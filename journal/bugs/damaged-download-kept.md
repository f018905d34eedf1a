# A download that the disk had damaged was never replaced

Id: operator-7. Status: fixed.

**Found by** a model-run test that overwrote 4 KiB of a verified download, and kept its size and time.

**How it showed.** No chain loaded, and neither a restart nor `model set` helped, although the hub was up.

**Cause.** A chunk that failed its hash did not invalidate the record of the file's verification.

**Fix.** The store tells the source about corruption, and a hub model then deletes its records. The next start or `model set`
verifies the files and downloads the damaged one. Records also hold the status change time.

**Cost.** One more verification of the model's files.

**Tests.** `corruption_that_a_reader_reports_is_repaired_at_the_next_use` in crates/model/src/tests/local_files.rs.
