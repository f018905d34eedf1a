# Unsent output and queued prompts were outside every limit

Id: F54. Status: fixed.

**Found by** model-run tests of the cache, of limits and of recorded histories.

**How it showed.** 100 slowly read streams took 169 MB beyond the budget, 300 unread responses 629 MB, and a full queue
of long prompts 32 MB on the first stage.

**Cause.** A stream's backlog was never charged. A request's charge ended before its response was written, and no write
had a timeout. A chain's queue was limited by count only, and a repetition penalty held a second copy of each prompt.

**Fix.** Backlogs and retained output are charged as they grow. The connection keeps its request open, and charged, until
the last byte is written, and is reset after 75 s without progress. A waiting request keeps one copy of its prompt, and
the queue is limited to 20 MiB, at the expense of the user with the most bytes.

**Cost.** New refusals, all `queue_full`: a stream whose backlog exceeds its caller's share, a request of a caller with
too many unread responses, and a request beyond five million queued tokens. The first 64 KiB of output are never refused.

**Tests.** `unread_responses_stay_charged_to_their_caller` (`crates/layerpool/tests/access/occupancy.rs`),
`unread_response_is_an_open_request_until_the_write_timeout`, `backlog_is_limited_and_delivered_events_are_not_charged`
(`crates/api`), `queue_is_limited_in_bytes_at_the_expense_of_the_user_with_the_most` and
`waiting_request_keeps_no_second_copy_of_its_prompt` (`crates/pipeline`).
