# A background copy takes most of a slow link

Status: partly fixed.

**Found by** a model-run test, in which a copy took two thirds of a link that had fallen to 600 kbit/s.

**How it showed.** Tokens and prompts on that link wait behind the copy.

**Cause.** A copy is paced at a fifth of the estimated rate, but its pause after a buffer was at most 2.5 s, which a real model's 512 KiB exceed below 8 Mbit/s. And the estimate follows a link late.

**Fix.** It reads no more at once than a second allows, and no pause is shortened.

**What remains.** Until the estimate follows, the copy can fill the link. Timing its reads does not help, since the socket's buffer fills during each pause. Requests for ranges would measure the link, but in bursts at its full rate. That was not built.

**Cost.** Copies on such links take longer.

**Test.** `background_download_leaves_most_of_a_link_that_is_slow_for_its_buffer` in crates/store/tests/exchange/main.rs. `background_download_leaves_most_of_a_link_that_is_slower_than_its_estimate` is expected to fail.
