# Speculative decoding from n-grams

## Problem

A token needs one trip around the ring, in which every stage reads its weights for a single row. Answers that quote or
edit their prompt are predictable from it, and further rows in the same trip are cheap: by the cost model about 7% each
for a dense model, and about 65% for `moe`, whose rows select different experts.

## Design

The first stage finds the longest earlier occurrence of the session's last tokens and appends what followed it, up to 11
tokens, to the decode step. The last stage samples row by row and stops after the first sample that differs from the
draft. A sample is a function of logits, history, seed and position, so there is no rejection sampling to get right: the
text, the log-probabilities and the penalties are those of plain decoding. Positions are absolute, so the next step just
overwrites rejected KV, and the prefix cache is told of accepted tokens only.

| Choice | Instead of | Why |
| --- | --- | --- |
| Score every prediction, drafted or not | Learning from drafts alone | Acceptance rates by match length cost no rows, so nothing is spent on exploring and a session that begins to quote is noticed |
| Add rows while expected tokens per time rise | A fixed length | One rule serves both kinds of model. In free chat it drafted 924 tokens for SmolLM2 and 49 for Granite |
| The row cost comes from the batching model, with a regression of wire time on rows | A constant | A distant link makes rows cheaper, a slow one dearer, and a saturated stage removes the discount. Behind Wi-Fi the same requests got 1,300 drafts instead of 924 |
| A scan of the context, only after a wrong prediction | A hash index | No memory per session, and no work at admission |
| All rows in one work | One work per row, each a stage behind the last | A slot keeps one decode frame in flight, on which the datagram relay depends |

The alternatives were judged on paper. The last one is the real loss: with one session on a mixture of experts, separate
works would use the idle stages, so that a row costs the slowest stage's time rather than 65% of the whole trip.

## Results

The current table is in [docs/workloads.md](../docs/workloads.md#speculative-decoding). In the first measurement, one session's quotation ran 2.8 times as fast on a
dense model and 1.6 times on a mixture of experts, code edits on the dense model 1.6 times, and free chat about the same. Behind
Wi-Fi a quotation decodes 4.5 times as fast, against 3.3 on wires, since the delay is paid once per step. Speculation is therefore on by default.

Two cells of the first three rounds were below 1, both with six sessions, and were repeated with nine rounds. SmolLM2's
free chat went from 0.74 to 1.03, and Granite's rewriting from 0.90 to 1.01. On a busy mixture of experts, such text only
breaks even.

The table was repeated after the scheduler and the kernels had changed, with files converted from the publishers' weights. All eight medians with six
sessions were above 1 (1.03 to 2.06), so the default stays. Two of Granite's with one session were below: code edits 0.90, with only 156 drafts, and
rewriting 0.83, whose decode alone was 1.04. Both are near the noise of the control, and neither was repeated. The Wi-Fi fleet was not repeated.

## What misled us

- The first measurement restarted the cluster between off and on. It showed free chat *gaining* 39% from 99 accepted
  tokens, which is impossible: the VM's memory bandwidth drifts within minutes, and each start chose other cuts. The
  command now keeps two clusters with one placement running and alternates within seconds.
- With six sessions a single ratio is still good to about 25% only. Granite's free chat is a control: with 13 drafts in
  all, its ratios ran from 0.83 to 1.05.
- The measurement stops at the end of the turn. With `ignore_eos`, as in the other benchmarks, a small model could
  repeat itself and flatter the result. `testbed bench` turns speculation off.
