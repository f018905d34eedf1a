# A replaced model file kept the former file's hashes

Id: KB21. Status: partly fixed. Damage cannot be detected in a file that has no checksum. `damaged_file_without_a_checksum_is_refused_offline` is an expected failure.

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

A mirror that publishes no checksum at all still causes only a warning. There is nothing to compare its files with.

**Cost.** A change of a file's owner or mode, or a new hard link, makes the next start hash the model again.

**Tests.** `change_that_keeps_size_and_modification_time_is_noticed`,
`record_of_an_earlier_release_covers_only_a_file_without_a_later_status_change` and
`manifest_of_an_earlier_release_is_kept_only_if_samples_match` in crates/model/src/tests/local_files.rs.
