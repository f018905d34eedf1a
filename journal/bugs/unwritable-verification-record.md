# An intact hub model is not served if its verification cannot be recorded

Id: second-2 (a regression of the fix to KB21). Status: fixed.

**Found by** a model-run test of the fixes to model sources. After a `chmod` of the cached file and an upgrade with a full or read-only cache, the node
answered 503 although the checksum matched.

**Cause.** The file must be verified again, and counts only once its record is written. Trusting the earlier record served damaged weights, which is worse, so that fix stays.

**Fix.** A record that cannot be written is kept in memory, for that one opening of the model. The next opening verifies the file again, so a report of corruption
has nothing to invalidate. A download that has just filled the disk is kept in the same way.

**Cost.** While the cache stays unwritable, each start reads the files whole.

**Test.** `verified_file_is_used_although_its_record_cannot_be_written` in crates/model/src/tests/local_files.rs, which also damages the file afterwards.
