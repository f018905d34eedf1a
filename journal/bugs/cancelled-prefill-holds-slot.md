# A disconnect during a long prefill held the slot for seconds

Id: F91. Status: fixed.

**Found by** a model-run test of the cache. The next request was admitted 3 to 5 s after the disconnect, where 2 s are promised.

**Cause.** A slot was released when nothing was in flight, and no frame cancelled the chunks that were.

**Fix.** `Cancel` overtakes the chunks, so that all stages drop them at the same time. `Cancelled` follows the chunks. A stage holds it while a background
layer still writes the session's pages, and the last stage sends it behind the sampler's completions. Its return frees the slot. The case that took
3.95 and 5.09 s now takes 0.03 and 0.04 s.

**Two hazards of the fix.** A stage may have computed a dropped chunk, and may export its page later. If the next session appended other rows to that
page, they would be stored under the dropped rows' key, so the page is sealed and a later session copies it. And a link could send a bulk frame ahead of an
interactive one that was queued between its two polls, which would let `Cancel` hit the next session. It now empties that queue first.

**Cost.** Two new frames. Dropped chunks are not cached. The slot still waits for the layer that each stage is computing, since that writes its
pages, and for chunks that are already queued on a link.

**Tests.** `cancelled_prefill_frees_its_slot_while_a_later_stage_is_busy`, `prefills_cancelled_at_random_times_change_no_output_and_break_no_chain`,
`slot_is_free_only_once_the_cancellation_has_returned`, and for the seal `late_export_of_a_dropped_chunk_stores_no_rows_of_the_next_session`.
The order of the two queues has no test, since it needs a preemption between two polls.

**Later.** `Verdict` and `Flush` [replaced those two frames](../pipelined-drafts.md).
