# A mirror that lists no file sizes was refused

Id: KB36. Status: fixed.

**Found by** a model-run check of the README against a real mirror.

**How it showed.** `up --model hf:...` failed with "the file list is malformed".

**Cause.** `size` was a required field of the list.

**Fix.** For each file that may belong to a model, a missing size comes from a request for its first byte, and a missing
checksum from its entity tag. The completed list is stored.

**Cost.** Up to two requests for each such file, at the first use of such a mirror.

**Tests.** `mirror_that_lists_no_sizes_is_downloaded_and_verified` in crates/model/src/tests/hub_faults.rs.
