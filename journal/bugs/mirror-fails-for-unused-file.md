# A mirror's failure for an unused file delayed or refused the model

Id: upgrade-6 (partly a regression). Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** With a mirror that lists no checksums, a 502 for an unused GGUF file delayed `up` by two minutes. Without listed sizes, a 404 or 416 for one refused the model, as did `"size": null`.

**Cause.** The file list is completed with one request for each file that could belong to a model, with the timeout of a download.

**Fix.** A request for a checksum gives up after 3 s, since a download asks again. A file that gets 404 or 416 stays in the list (mirror-404-pinned-as-empty-file.md), so that the choice among the files stays the same.
So does one that gets 403 (mirror-forbids-unused-file.md). Other failures for a size still fail, since the list is stored and the cause may be a missing token.

**Cost.** After such a failure, a file in a Hugging Face cache without links has no checksum, which causes a warning.

**Test.** `mirror_that_fails_for_an_unused_file_supplies_the_model` in crates/model/src/tests/hub_faults.rs.
