# An entitled request waited behind whole answers

Id: history-5, the rest of F76. Status: fixed.

**Found by** a model-run test of recorded histories. On six slots, one user ran two short sessions and five others a full one each. A new user's request
without `max_tokens` stayed in the queue, although it should start at once.

**Cause.** A request started only with the pages of its worst case, a whole context. One short session freed fewer, and a user's last session is never preempted.

**Fix.** Such a request starts in the pages that it can get, with its `max_tokens` lowered to fit. If it reaches that limit it counts as preempted, and continues
with the rest. It keeps the lower limit through an outage, so that all interrupted streams still fit. Only each scope's oldest request is now examined: a later one
could be chosen, was never served out of order, and so hid the entitled requests behind it.

**The remaining limit.** A request whose prompt and 64 tokens exceed those pages queues. Starting it would stop another user's only answer.

**Cost.** A long answer that started this way pauses with the reason `preempted`, and a session is preempted where none was before.

**Tests.** `entitled_request_starts_in_fewer_pages_than_its_worst_case_and_completes` and `request_behind_another_of_its_scope_hides_no_entitled_request`.
One row of `session_is_preempted_only_if_that_frees_enough_pages` required the wait. It now requires
the start, and a new row with a longer prompt requires that nobody is preempted in vain.
