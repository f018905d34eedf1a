# Models with a state recomputed answers and common prefixes

Status: fixed unless a write is over 1 s late. For that, `follow_ups_continue_from_the_last_page_boundary_if_late_writes_miss_the_buffers` is an expected failure on mock stages.
A test on real stages that blocked the page service's thread throughout a follow-up did not end within 30 s. That thread runs the timeouts of reads, and never waits for the disk, so the test did not model a stalled disk.
`follow_up_is_recomputed_while_all_disk_threads_of_a_stage_are_blocked` in crates/pipeline/tests/ring does, and passes without a change.

**Found by** a model-run tester, at aaf55d4e. Known as G73.

**How it showed.** After a restart or an eviction, a follow-up computed 314 tokens again (promised: 71), and an edit inside an answer 3,064 (promised: 1,023). Six simultaneous chats each computed a known system prompt.

**Cause.** Of an answer, only two snapshots were stored, 256 tokens and 2 s apart. A session waited for another only if their common pages were not cached, but here only the snapshot was missing.

**Fix.** A session stores its latest snapshot at its release, and an answer keeps one at each multiple of 1,024 tokens. A session waits for another that is computing a snapshot within its cached pages.

**Cost.** One further stored snapshot for each answer, and one for each 1,024 of its tokens.

**Two remainders,** found by a model-run tester at 9a8a042d, made follow-ups compute 91 to 481 tokens again.
A page boundary within a prompt's last eight tokens got no snapshot, which a short answer's follow-up needs. It now gets one.
And with three chats in each slot, a work skipped its snapshot if all were referenced, or an answer's latest was evicted before it was stored. Such a work now waits for one in flight,
each session that may start has one reserved, and an unstored snapshot is evicted last. That can delay a token by another session's chunk.

Among superseded snapshots, those that are being stored are now evicted last. A fast answer had overwritten the one at 1,024 tokens before the stages had copied it.

**The last remainder.** A model-run tester saw 4 such follow-ups in 4,168 at 59ac47d4. The first stage can allocate memory again while a stage's write of it is still queued. The stage skipped that write, and a lookup could precede one that it kept.

| Attempt | Follow-ups that computed over 71 tokens |
| --- | --- |
| Counting the request to store a snapshot as a use; dropped | 3 in 1,657 |
| A buffer for a reallocated snapshot, and lookups that await its write | 6 in 15,590 |
| The same for pages | 0 in 9,628 |

Snapshots were the wrong guess: a trace showed that the previous turn's last KV pages were missing, which affects models without a state too.
The buffers take up to 1% of the stage's memory, or 2 MiB, while they are in use, and a lookup or read waits up to 1 s. Behind a slower disk, or on cores that stall that long, the tokens are still computed again.
`pages_and_snapshots_that_are_reallocated_before_their_writes_are_stored` in crates/pipeline/tests/ring shows it on real stages. The former expected failure, `follow_ups_continue_from_the_last_page_boundary_if_the_stages_write_late`, passes with mock stages that model those buffers.

**Tests.** `follow_up_of_a_short_answer_continues_from_the_last_page_boundary`, `follow_ups_continue_from_the_last_page_boundary_while_all_states_are_in_use`,
 `follow_up_and_edit_of_a_fast_answer_continue_from_stored_snapshots` and `concurrent_requests_compute_a_cached_prefix_without_a_snapshot_once` in crates/pipeline/src/scheduler/tests/snapshots.rs.
Two tests there had accepted the recomputation, and now allow one page.
