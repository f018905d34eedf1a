# A damaged shard on a full disk was never fetched again

Id: s3-operator-5 (a regression). Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A stage's shard had a block of zeros or was truncated, and its disk had less free space than one shard. Every plan failed with "No space left on device",
also after a restart, although the source was present.

**Cause.** Such a file is kept, since a user may still be copying it (preallocated-shard-deleted.md), and the download needs a second file of the same size.

**Fix.** When a download finds the disk full, the node deletes a damaged or unreadable file of a shard that it needs, and tries again. As for any eviction of such a file, a peer
or its own source must first confirm an intact copy.

If only a volatile copy is left, as with a source file that was deleted while in use (J49), none is confirmed. The damaged file then becomes the download's partial file, so a user who is still copying it loses nothing.

**Cost.** An unreadable file may be intact, so it stays unless a copy is confirmed.

**Test.** `download_takes_the_space_of_its_damaged_file_on_a_full_disk` in crates/store/tests/exchange/copies.rs, which needs root.
