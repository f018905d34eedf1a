# After a restart, a stream of a model with a state recomputes more than 0.5 s of decoding

Status: partly fixed. Up to 63 further tokens are still computed again.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** After a stage's restart, `synthetic:recurrent` computed up to 192 tokens again, which was 5.7 s of decoding. The text stayed exact.

**Cause.** An answer's snapshot was stored only 256 tokens and 2 s after the previous one.

**Fix.** It is stored at each page boundary that is 0.5 s after the previous one.

**Cost.** An answer writes up to four times as many snapshots. It keeps only two of them.

**Open.** Snapshots exist only at page boundaries. Two designs would keep the promise. Both were worked out on paper, and neither was built, because each seems worse than the bug.
The figures are calculated for Qwen3.5-397B, with six streams of five tokens a second on six stages.

| Design | Writes of the cluster | For each stage's backup, whose share of 1 Gbit/s is 31 MB/s |
| --- | --- | --- |
| Now: a snapshot of 195 MB every 64 tokens | 91 MB/s | 15 MB/s |
| A snapshot every 0.5 s | 2,340 MB/s | 390 MB/s |
| Also segments with the inputs of the recurrence, 2.4 MB a token, which a restore replays | 163 MB/s | 27 MB/s |

The first wears out a disk within weeks. The second nearly fills the backups' links, and a backup that lags makes a takeover compute far more than 63 tokens. It also needs a log of 96 rows instead of 35, which
makes a state half as large again, so that chains which just fit would no longer load. To keep 35, the scheduler would have to limit drafts and split each prompt's last chunk.
Windows, key pools and the prediction layer would each need their own replay. The gain is one chunk of at most 63 rows, after a restart that has to load the layers first.

**Tests.** `interrupted_answer_computes_at_most_one_interval_again_and_keeps_few_snapshots` in crates/pipeline/src/scheduler/tests/snapshots.rs.
`interrupted_answer_with_state_computes_at_most_one_segment_interval_again` is expected to fail.
