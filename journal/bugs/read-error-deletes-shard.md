# One read error deleted an intact shard

Id: F3. Status: fixed.

**Found by** a model-run test that injected `EIO` into one read of a shard file.

**How it showed.** The only machine with the model deleted the file, and after a restart no node had that shard.

**Cause.** The store converted every read error to `InvalidData`, and deleted a file after any error.

**Fix.** After an error the store reads the whole file again, by its path. It deletes the file only if that read shows
bytes that fail their hash, or ends early. If the read fails too, the file stays on disk and is no longer announced. It is
read again, at growing intervals of at most a minute, and a verified download may replace it meanwhile. Keeping the file
announced would not do: a bad sector would then block that node's stage for good, although a peer has the shard.

A lost backup shard used to stay lost until the assignment changed. It is now fetched again.

**Cost.** A corrupt shard is read twice. While an unreadable file is replaced, the disk holds it twice.

**Tests.** `an_unreadable_file_is_kept_and_offered_once_it_is_readable` and
`a_download_replaces_a_file_that_stays_unreadable` in crates/store/tests/exchange/copies.rs.
