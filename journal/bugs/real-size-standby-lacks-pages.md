# A real-size takeover did not continue two long answers

Status: fixed. Known as J1.

**Found by** the author of the takeovers, in one run.

**How it showed.** Three nodes served `synthetic:studio,layers=2` with `--sessions 2 --context 32768`. Two users had 30,000 tokens each, and the last stage lost power.
The standby served after 18.2 s, and no token came within 90 s. The spare had 328 MiB of the stages' 489 MiB of pages, and status called it ready. Builds and tests shared its disk.

**Cause.** Pages take at most half of the free space, and a backup [never copied those that it had skipped](new-chain-abandons-page-reads.md). The free space of that run was not recorded, so this is an inference:
a spare with a full disk reproduces the missing pages.

**Runs.** `testbed durability takeover takeover-after-full-disk` now repeats it. With the release build of 9a8a042d, on four cores and one run each, every node generating its weights:

| Scenario | The spare's pages after the prefills | Longest gap | Tokens computed again |
| --- | --- | --- | --- |
| `takeover` | 495 of 498 MB | 13.2 s, of which 8.3 s were the load | 26 |
| `takeover-after-full-disk` | Almost none. It copied all once it had room | 39.7 s, of which 21 s were the load | 10 |

In the second run, the scenario synced 2.5 GB of pages just after the loss, which probably delayed the commits. It now does that earlier.
Repeated so with a development build that has the fixes below, the spare went from no pages to all 498 MB, the gap was 10.1 s, 15 tokens were computed again, and both answers equalled the reference.

**Status was still wrong in three ways.** It counted only pages that a backup had refused. It missed those that a backup had evicted for newer ones, those that it had not yet copied, and those
that the stage itself could not store. And a backup with a smaller disk than its source stayed incomplete for good, for conversations that had ended.

**Fix.** A store records the latest time of use of what it has refused, skipped or evicted. A session's pages all count as used at its start, so the pages that arrive show the oldest running session,
and a loss counts only if it is no older (`page-store/src/losses.rs`). A first listing counts until it is copied, and a later one after 2 s. Coverage counts evicted and refused pages on all machines of the chain and of the standby, and late copies where a stage changes.

A model-run tester then found that an idle cluster stayed incomplete after a stage's disk had been full, and that an answer which outlasted `cache clear` did not count. Losses now expire after 30 s without a new page, and such an answer's pages count as refused.

**A failed attempt** counted every eviction while the disk was smaller than all slots' contexts. In `repeated-lids` the spare was then never ready again, although it had evicted only ended conversations.

**Cost.** One machine's evicted pages mark every loss of its chain as not fully copied. A session that computes no page for 5 s, while others do, counts as ended.

**Tests.** The two scenarios. `evicted_page_of_a_running_session_counts_as_missing` and `pages_that_a_backup_is_late_to_copy_count_as_missing` in crates/page-store/tests/store.rs,
`page_of_a_session_that_outlasts_a_clearing_counts_as_missing` there, `lost_pages_count_until_their_session_has_ended`, and `standby_is_not_ready_while_the_stage_cannot_store_pages` in crates/layerpool/tests/cluster/disks/copies.rs.
