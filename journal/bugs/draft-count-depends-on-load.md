# A test's count of accepted drafts depended on measured times

Status: fixed, in the test.

**Found by** a full run of the `ring` tests on loaded cores: one stage accepted 27 drafts in `most_tokens_are_drafted_and_equal_the_reference_also_under_a_grammar`, which required 30. The tokens equalled the reference's.

**Cause.** The test assumed that one stage's drafts always precede the next work. That holds only for drafts that `needs_early_draft` computes before the completion, and it decides from measured times.
A row of the test's model takes 0.1 to 0.5 ms, so waits for a core or for the grammar's thread dominate `RingTimes::transit`. The stage then appears idle and a further row appears expensive.
In the worst traced run, `per_work` was 0.07 to 0.19, `per_row` rose to 0.87, and the sampled steps all had one row. Drafts are then left to idle steps, which an accepted job precedes, so their count depends on the order of threads.

The table has the accepted drafts of 100 tokens on one stage, in separate processes on eight shared cores. The loaded runs were 64 processes at once.

| Case | Alone, 3 runs | Loaded, 128 runs | caa3220e alone, 3 runs | caa3220e loaded, 256 runs |
| --- | --- | --- | --- | --- |
| qwen35 | 83–85 | 61–86 | 81–84 | 59–86 |
| qwen35, grammar | 68–71 | 47–73 | 74–75 | 47–75 |
| deepseek4 | 80–81 | 48–84 | 81–82 | 33–83 |
| deepseek4, grammar | 70–71 | 36–69 | 69–70 | 16–73 |
| glm5-next | 78–81 | 23–82 | 78–80 | 52–82 |
| glm5-next, grammar | 62–65 | 14–64 | 67–69 | 21–68 |
| Runs with a count below 30 | 0 | 2 | 0 | 6 |

**Replacement.** `stage::simulation::prediction` runs the shipped protocol, scheduler and executor in virtual time, and each step waits for the grammar's thread.
It has the same three architectures, grammar, temperature and lengths, each with link delays of 0 and 20 ms, and requires over 50 accepted drafts and the reference's tokens.
The counts are 73 to 86, and were identical in 48 concurrent runs. Without the predictor, its first case accepts none.
The `ring` test, now `drafted_tokens_equal_the_reference_also_under_a_grammar`, keeps its seed, cases and comparisons. It requires one accepted draft on one stage, as it already did on several.

**Wrong guess.** `may_have_next_row` did not cause this, since caa3220e lacks it. It did have another defect: it compared the calibrated confidence with 1, which one mismatch of a retry lowers for the whole chain.
Later retries then had one chunk of drafts in flight instead of three. It now calls `has_certain_drafts`, and `retry_pipelines_its_draft_chunks_after_another_retry_has_mismatched` fails without that.
