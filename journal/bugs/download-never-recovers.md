# A maintenance page or a damaged header stopped a download for good

Id: F80. Status: fixed.

**Found by** a model-run test of model sources.

**How it showed.** After one redirect to a maintenance page, a node requested only that page. A cached file with a damaged
header made every start fail with "invalid model".

**Cause.** A response's URL was kept as the signed URL before the response was checked. Headers are parsed before
verification, so that an unsupported model is refused early, and that error ended the attempt.

**Fix.** Only the URL of an accepted response is kept, and a web page in place of a range counts as an outage. If local
copies do not parse, the headers are read from the hub. If those parse, the copies are verified and the damaged one is
downloaded. Verifying first was rejected, since it would read a whole unsupported model before refusing it.

**Cost.** The refusal of a cached model costs one attempt to reach the hub.

**Tests.** `redirect_to_a_maintenance_page_is_an_outage` in crates/model/src/tests/hub_faults.rs.
`cached_file_with_a_damaged_header_is_downloaded` in crates/model/src/tests/local_files.rs.
