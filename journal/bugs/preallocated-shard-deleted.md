# A preallocated shard file was deleted while it was being copied

Id: break2-workload-1 (remainder). Status: fixed.

**Found by** the model that fixed returning-shard-deleted.md, by reading the code.

**How it showed.** A copy that preallocates its file, as on Windows, was running when the node started, or overwrote a file that the node had. The node read the file and
deleted it. After a move, that could have been the last copy.

**Cause.** A file that has its full length, fails its hash and was never seen missing counted as corrupt.

**Fix.** The unwritten part of such a file reads as zeros. If the verification reads an aligned block of 512 zeros in or after the chunk that fails, the file counts as missing,
like one that is too short. It is kept, and offered once it passes verification.

**Cost.** A corrupt file with such a block also stays until a download replaces it (incomplete-shard-outside-budget.md), and is read up to that chunk once a minute.
A file that is overwritten in place and still has other wrong bytes is deleted, since nothing distinguishes it from a corrupt one.

**Test.** `file_that_is_being_copied_back_is_neither_offered_nor_deleted` in crates/store/tests/exchange/copies.rs.
