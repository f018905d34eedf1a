# A background copy takes most of a slow link

Status: fixed below 100 Mbit/s. Above it, `background_download_that_fills_a_link_of_200_megabits_is_detected` is an expected failure.

**Found by** a model-run test, in which a copy took two thirds of a link that had fallen to 600 kbit/s.

**How it showed.** Tokens and prompts on that link wait behind the copy.

**Cause.** A copy is paced at a fifth of the estimated rate, but its pause after a buffer was at most 2.5 s, which a real model's 512 KiB exceed below 8 Mbit/s. And the estimate follows a link late.

**Fix.** It reads no more at once than a second allows, and no pause is shortened.

Until the estimate follows, a copy on a full link never gets ahead of its rate. Once it has waited 0.5 s for bytes in that state, it closes its connection and pauses four times as long. It then prefers another holder.
Pausing on an open connection does not help, since the socket's buffer fills meanwhile.

**Limits.** Above 100 Mbit/s the peer's disk may be the cause of the wait, so the copy continues. A link that keeps over a fifth of its estimate is not filled, and is not detected.

**Cost.** Copies on such links take longer, as do those from a peer that delivers under 100 Mbit/s for another reason.

**Tests.** `background_download_leaves_most_of_a_link_that_is_slow_for_its_buffer` and `background_download_leaves_most_of_a_link_that_is_slower_than_its_estimate`, which was an expected failure, in crates/store/tests/exchange/main.rs.
