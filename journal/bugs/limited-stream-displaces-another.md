# After a first stage's restart, a request that was admitted in fewer pages displaced another user's stream

Id: break2-core-1. Status: fixed.

**Found by** a model-run test of [the fix for entitled requests](entitled-request-waits.md), which had caused it. Seven streams ran, one of them in fewer
pages than its `max_tokens` needs. After the restart another user's only stream stayed at `resuming`, and blocked all admissions.

**Cause.** Only the first stage knew the lowered `max_tokens`. The router submitted the full one, so the streams no longer fitted together.

**Fix.** The reservation that [the router keeps](queued-request-takes-stream-slot.md) includes the number of deferred tokens. The new first stage applies the
same limit, so the streams fit in any order of arrival.

**Cost.** None beyond that message.

**Test.** `stream_that_was_admitted_in_fewer_pages_displaces_no_other_after_a_restart`.
