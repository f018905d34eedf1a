# A follow-up right after a drain has few cached tokens

Id: core-5. Status: fixed.

**Found by** a model-run test of the core. A turn ended on a draining chain and its follow-up came at once, with 0 to 2,432 of 3,199 tokens cached. The output stays exact.

**Cause.** A lookup asks an earlier holder only while its last listing had missing pages, and that listing is up to a second old. The last, partial page is also
lost, because the drained chain stops before its writer has stored it.

**Fix.** A lookup also asks the nodes of a chain that is being replaced, until 10 s after it has stopped. Asking every source would add up to two round trips to each
new prompt for good. A stopped stage's writer stores the pages that are already in its buffers, which include the last page of each finished turn, before it ends.

**Cost.** Up to two round trips for each new prompt, during a change of plan and for 10 s after it.

**Tests.** `page_that_a_copied_source_has_just_stored_is_found` in crates/page-store/tests/store.rs, and `buffered_pages_are_stored_after_the_stage_stops` in
crates/pipeline/src/stage/stage_pages/writer.rs.
