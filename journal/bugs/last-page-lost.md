# A conversation's last page was lost if the next request evicted it at once

Id: F92. Status: fixed.

**Found by** a model-run test of the cache. With no other idle page and a request in the queue, 18 of 20 follow-ups computed the last 49 tokens again.

**Cause.** The final page was exported later, through the page thread. The next request had its memory by then, so the export was skipped.

**Fix.** The export is queued on the compute thread when the store message arrives, ahead of the next request's work. One write buffer is kept for it.
Behind a disk so slow that this buffer is still in use, the page is skipped as before, like any other.

**Cost.** A stage that had a single write buffer has two, of one page each.

**Test.** `last_page_is_stored_although_the_next_request_takes_its_memory_at_once`.
