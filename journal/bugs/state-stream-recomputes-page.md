# After a restart, a stream of a model with a state recomputes more than 0.5 s of decoding

Status: partly fixed. Up to 63 further tokens are still computed again.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** After a stage's restart, `synthetic:recurrent` computed up to 192 tokens again, which was 5.7 s of decoding. The text stayed exact.

**Cause.** An answer's snapshot was stored only 256 tokens and 2 s after the previous one.

**Fix.** It is stored at each page boundary that is 0.5 s after the previous one.

**Cost.** An answer writes up to four times as many snapshots. It keeps only two of them.

**Open.** Snapshots exist only at page boundaries, since a page's key names them. One for each 0.5 s would write a whole state, which is far larger than a segment, twice a second for each stream. That was not tried.

**Tests.** `interrupted_answer_computes_at_most_one_interval_again_and_keeps_few_snapshots` in crates/pipeline/src/scheduler/tests/snapshots.rs.
`interrupted_answer_with_state_computes_at_most_one_segment_interval_again` is expected to fail.
