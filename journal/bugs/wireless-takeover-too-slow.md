# A takeover that involved laptops took longer than 8 s

Status: fixed for a standby that status calls ready. One that still lacks shards adds their transfer, and status says so. Known as J52 and H51.

**Found by** the case `repeated-lids`, and runs of the studio.

**How it showed.** `repeated-lids` had gaps of 12.7 s, and the studio of 8 to over 30 s. After the first fixes it passed once, and later failed with 8.8 s on cores of its own.

**Cause and fix.** [The profile](../takeover-gap.md#removing-the-waits) lists five waits.

The later failure had another cause. Status called a standby with three of six slots ready, while the spare still copied the one with six. The leader takes the larger one if its transfer takes under a minute,
which added 4.4 s. Status now reports the standby that the leader would take, so it says "not fully copied" until that one is.
Preferring the smaller one was rejected: three answers would have waited for the same transfer, and all for a second reload.
The case then passed in its one run, with 7.0 s. Its faults now come later, so the takeover itself is no faster.

**What the runs also showed.** On Wi-Fi, a spare that backs up all layers cannot keep up with the pages of six fast answers: it needs 4.4 MB/s, and its share of the link is about 2.7 MB/s. Status shows that as `missing_page_bytes`.
The cases do not wait for those pages, as they never did, so a takeover must be in time without them.

**Cost.** Status reports readiness later.

**Tests.** `testbed cases repeated-lids wireless-stages-leave`, and `smaller_standby_is_ready_only_if_a_takeover_would_not_await_a_larger_one` in node/status/coverage.rs.
