# A maintenance page in plain text became the start of a download

Id: history-6 (F80 with another input). Status: fixed.

**Found by** a model-run test of earlier fixes with other inputs.

**How it showed.** The hub redirected to a `text/plain` page for 8 s. The whole file was downloaded, failed its checksum and was deleted, and `up` exited.

**Cause.** Only `text/html` identified a page among the responses without `Content-Range`.

**Fix.** Such a response also counts as an outage if its `Content-Length` is not the file's size.

**Cost.** None.

**Test.** `maintenance_page_in_plain_text_is_not_taken_for_a_file` in crates/model/src/tests/hub_faults.rs.
