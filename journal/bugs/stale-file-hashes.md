# A replaced model file kept the former file's hashes

Id: KB21. Status: partly fixed. Damage cannot be detected in a file that has no checksum and no second copy within reach. The expected failures are `damaged_file_without_a_checksum_is_refused_offline`, `damaged_file_of_a_mirror_without_checksums_does_not_serve` and `damaged_copy_that_was_used_offline_does_not_serve_beside_an_intact_mirror`.

**Found by** a model-run reading of the documents.

**How it showed.** A file that was replaced by one of the same size and modification time, as in images that reset all times,
got the cached manifest. The cluster went on with the former weights, or the source failed at every start. A hub file that
was damaged in that way stayed "verified".

**Cause.** Both caches identified a file by path, size and modification time, all of which programs can set.

**Fix.** They also store the status change time, or on Windows the creation time. A manifest from an earlier release has
none, and is kept if one chunk of each tensor matches: hashing 420 GB again would outlast the time for which a starting node
waits for its source. When a shard of a hub model fails its hash, the verification records are deleted, so that the next
start downloads the damaged file.

A model-run test of this fix (models-1) found a regression. A verification record of an earlier release stayed valid after a status change,
so a damaged download was hashed again, and the cluster [followed its new weights](hub-update-ignored.md). Such a record now covers only
a file whose status has not changed since the record was written.

**Files without a checksum** had three more ways to serve damaged weights, which now have a reference:

| Case | Reference |
| --- | --- |
| A Hugging Face cache without symbolic links, offline | Recent versions of its tools store the commit's checksums in `trees/COMMIT.json` |
| Such a cache without that list, and a mirror without checksums | The mirror's bytes, which are streamed once and hashed. After a difference, a file that was not used before is refused |
| A download from such a mirror that resumes after a power failure | A synced checkpoint with the length and the hash of the partial file. Later bytes are dropped, and a difference restarts the file |

A model-run tester found a regression in the second case: one damaged transfer was stored as the checksum, and then rejected the intact file and every download. A mirror whose own file was damaged also replaced an intact copy. The checksum is now stored only if the copy has it too, and a second transfer precedes any conflict. Nothing tells which side of a conflict is damaged, so neither replaces the other, and a copy that is in use stays, with a warning.

**What remains** is a mirror whose own file is damaged, and an older cache without links whose hub is unreachable. Then the damaged file is the only copy that the node can see, and equals an intact file of another fine-tune. Only a refusal of all such files would pass the test.
That would end first downloads from mirrors without checksums and the documented offline use, and the same bytes would then be named as a directory, which nothing verifies.

**Cost.** A change of a file's owner or mode, or a new hard link, makes the next start hash the model again. A cached file without a checksum is read from its mirror once, and a partial download that an earlier release left from such a mirror starts again.

**Tests.** `change_that_keeps_size_and_modification_time_is_noticed` and the three cases of the table are in crates/hub/src/tests/local_files.rs.

**Also open.** A damaged copy that was first used offline keeps serving after it is seen to differ from a mirror without checksums, and only the log says so. The node sees the same two files if the mirror has the damaged one. Replacing the copy was the first fix, and let a damaged mirror replace intact weights.
