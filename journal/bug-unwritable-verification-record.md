# An intact hub model is not served if its verification cannot be recorded

Id: second-2 (a regression of the fix to KB21). Status: open.

**Found by** a model-run test of the fixes to model sources. After a `chmod` of the cached file and an upgrade with a full or read-only cache, the node
answered 503 although the checksum matched.

**Cause.** The file must be verified again, and counts only once its record is written. Trusting the earlier record served damaged weights, which is worse, so that fix stays.

**Not attempted yet.** The verification could be kept in memory, but a reader that reports corruption must then invalidate it there too.

**Expected failure.** `verified_file_is_used_although_its_record_cannot_be_written`.
