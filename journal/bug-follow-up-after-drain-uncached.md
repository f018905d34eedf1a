# A follow-up right after a drain has few cached tokens

Id: core-5. Status: open.

**Found by** a model-run test of the core. A turn ended on a draining chain and its follow-up came at once, with 0 to 2,432 of 3,199 tokens cached. The output stays exact.

**Cause.** A lookup asks an earlier holder only while its last listing had missing pages, and that listing is up to a second old. The last, partial page is also
lost, because the drained chain stops before its writer has stored it.

**Not attempted yet.** Asking every source would add up to two round trips to each new prompt. The lookup should ask the nodes of a draining chain, and a stage should
finish its writes before it reports that it has drained.

**Expected failure.** `page_that_a_copied_source_has_just_stored_is_found`.
