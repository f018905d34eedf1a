# Several works of one session in flight

## Problem

A token visits the stages in turn, so with few sessions most machines wait. [Drafts inside one work](speculation.md) do not use them: on a mixture of experts each
row makes the whole trip about 65% longer. A draft that follows one stage behind its predecessor costs only idle time.

Four things allowed one decode work at a time. A stage dropped an overtaken datagram as a duplicate, rows after a rejection reached the sampler, cancellation covered a
whole slot, and the scheduler had three paths for issuing rows, with two unrelated kinds of drafts.

## Design

**One rule issues rows:** a session's rows catch up with its known tokens, and then with its drafts. N-grams and a retry's earlier output implement one `Drafter` trait. Each
prediction has a confidence, which is calibrated against every sampled token, whether or not it was issued.

| Part | Why |
| --- | --- |
| A work has a branch and a sequence number. A branch begins whenever nothing valid is in flight | Its first work then has no predecessor, so a stage needs to know nothing of the works that earlier stages have dropped |
| One `Verdict` frame names the first work that is still needed | It accepts, rejects and cancels. An acceptance is necessary too: a stage must learn that a speculative job has become an ordinary one |
| The last stage samples a draft row only if it continues its latest sample | Penalties and grammars need no rollback. A retry that diverges no longer needs a new session |
| A speculative work stores nothing; the first stage asks for that after the acceptance | A late export could otherwise store a later branch's rows under a draft's key |
| The first work of a branch repeats the page table beyond the confirmed rows | Dropped works had announced those pages to some stages only |
| `Flush` passes the ring before a slot with dropped works is freed | A stage may still be running one of them, which writes the session's pages |
| A stage runs speculative jobs only while no other job waits, the most probable first | A work carries the negative logarithm of its probability, and each verdict the part that is resolved |

## Policy, simulated

`simulate-chain --model synthetic:studio --draft-acceptance 75` runs the shipped scheduler and queues. Its drafter costs nothing, and its confidences are true
probabilities. Figures are ratios to no drafts, over four to eight seeds, with six chats on `twenty-machines.toml`. Each row changes the second one.

| Variant | Tokens/s | p99 gap | First token p50; p95 |
| --- | --- | --- | --- |
| Drafts inside one work only | 1.17 | 2.07 | 0.99; 1.00 |
| Speculative works; rows join a work while its tokens per time rise | 1.63 | 1.48 | 1.06; 1.02 |
| Verdicts reach all stages in one hop, instead of around the ring | 1.65 | 1.45 | 1.08; 1.04 |
| Speculative jobs rank like any decode row | 1.60 | 2.31 | 1.25; 1.35 |
| Those above a probability of 0.7 do (with the next row's change) | 1.75 | 1.50 | 1.16; 1.13 |
| The chain is assumed twice as idle | 1.66 | 1.37 | 1.08; 1.02 |
| A work must save 0.02 or 0.15 trips, instead of 0.05 | 1.64; 1.60 | 1.49 | 1.06; 1.02 |
| **A further row in a work is charged for the works behind it (shipped)** | **1.70** | **1.03** | **1.07; 1.02** |
| Shipped, but waiting drafts do not raise a prompt's share | 1.72 | 0.98 | 1.10; 1.06 |
| Shipped, with three times that share | 1.64 | 1.28 | 1.05; 0.99 |

Verdicts travel on the ring's own links. Direct ones gained 1%, and would need paths that no plan has checked, and a repair for a lost acceptance.
The row with 1.75 was rejected for its first tokens. The variants were temporary switches; only that for direct verdicts is in the history (337f462).

| Shipped policy, by fleet and chats | Acceptance 0.75 | Decode alone | p99 gap | First token p50; p95 | Acceptance 0.6 | 0.05 |
| --- | --- | --- | --- | --- | --- | --- |
| Twenty, 1 | 2.79 | 3.29 | 0.99 | 1.01; 1.00 | 2.05 | 1.04 |
| Twenty, 3 | 2.28 | 2.99 | 0.98 | 1.02; 1.03 | 1.85 | 1.05 |
| Twenty, 6 | 1.70 | 2.31 | 1.03 | 1.07; 1.02 | 1.54 | 1.05 |
| Twenty, 24 (context 8,192) | 1.03 | 0.99 | 1.77 | 1.00; 0.96 | 1.00 | 0.98 |
| The studio's six wired machines, 1 | 1.99 | 2.57 | 1.00 | 1.01; 1.00 | 1.66 | 1.03 |
| The same, 3 | 1.26 | 1.57 | 1.10 | 1.08; 0.94 | 1.21 | 1.03 |
| The same, 6 | 1.01 | 0.99 | 1.71 | 0.92; 0.92 | 1.00 | 1.00 |

## On real processes

`testbed speculation` with n-grams, Granite 1B and four one-core stages gave 1.89, 1.19 and 0.98 for one session's quotation, code edits and free chat, and 1.26, 0.95 and 0.98 for six (medians of three runs), and all 90 answers equalled the reference.
The stages shared one memory bus with other programs, so idle time was not free. One session's free chat accepted 196 of 1,573 drafts and ran at 0.98, where the
simulation expects a small gain. A higher `MIN_EXPECTED_SAVING` should help there, and was not tried. No dense model was measured.

The build before this change got 1.54 and 1.75 for one session's quotation in two rounds, and 0.96 and 1.00 for its code edits. With six sessions it got 1.27 and 1.32, and 1.07 and 1.39.
So one session gains, and six sessions' code edits may have lost. The builds did not alternate, and 142 accepted drafts cannot explain a ratio of 1.39; repeat that on a quiet machine.

## Wrong guesses

- The first rule for rows in a work assumed that all works of a run are equally long. One confident pair of rows slows every work behind it, since none can overtake.
  Charging for that raised one chat from 2.63 to 2.79, and took its p99 gap from 1.29 to 0.99. The weight is fitted, not derived.
- We expected direct verdicts to matter. Dropped works have the lowest priority anyway.
- Queued speculative jobs trigger the larger share that was meant for a backlog of chunks. That was an accident; it helps first tokens, so it stays.

## Later changes

[Draft models](draft-models.md) let nearly certain drafts overtake prompts, and keep their drafts out of a saturated chain's works.
[A busy chain](loaded-chains.md) issues fewer works, and its queued drafts no longer count as a backlog.

## Tests

`stage/simulation.rs` runs the shipped protocol, scheduler and executors on up to eight stages against the reference, with lost, repeated and reordered datagrams, resets and restarts.
Seeds 100 to 399 passed with and without outages. A planted defect, in which the sampler sees a rejected work, changes a token there. Grammars and background
layers need real threads, and are covered by `tests/ring`.
