# Draft models

## Problem

[Speculative works](pipelined-drafts.md) were fed only by n-grams, which predicted 7% of the tokens of free chat. A small model predicts 77%. It needs memory, KV and time of its own,
and its loss must not break a chain. All runs below are model-run. "Simulated" means `simulate-chain` with four to eight seeds, whose first-token ratios vary by about 0.05.

## Design

| Decision | Alternative | Why |
| --- | --- | --- |
| The draft model is part of the selection, and its nodes are a table beside the chains | A stage of the chain | A chain never changes, so each move of a drafter would have needed a plan and a reload |
| The leader recomputes that table at the end of each step, from the memory that the chains leave | A reservation that repairs respect | The entry that commits a standby also removes the drafter. A node's ledger revokes it too, so a chain never reports that it waits for that memory |
| A whole plan is searched again if it leaves no idle node, without the drafter's memory and time on one host | Always reserving | The running chain is replaced only if it leaves no room, as an ordinary improvement |
| A second node keeps the weights on disk | | The drafter often runs on the node that has the only file |
| Its own small scheduler over `PrefixCache` | A one-stage chain with `Executor` | It needs no leases, stored pages or verdicts, and must rewind within a pass |
| Each draft names its position and its previous token | Sequence numbers | A late, repeated or stale draft then needs no protocol: it continues the known tokens or is dropped |
| Drafts of all streams run by their probability, one layer at a time, after a stage's needed jobs | A thread of its own | A confirmed row waits for at most one small layer, and no core is oversubscribed |
| An n-gram waits while a remote drafter's hit rate is higher | Issuing the first draft that exists | N-grams answer at once. One of confidence 0.1 would block a run at 0.77 for a trip |

## Confidence

Both models add the same Gumbel noise, so acceptance depends on the token's lead after that noise. Granite 1B's Q3_K_M drafted for its Q8_0 on three nodes, at temperature 0.6.

| Class of confidence | 0.2 | 0.4 | 0.6 | 0.8 | 0.9 | 1.0 | Brier score after calibration |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Acceptance by the token's probability (2,684 tokens) | 0.39 | 0.51 | 0.53 | 0.69 | 0.77 | 0.97 | 0.131 |
| **By its lead (2,900 tokens)** | 0.26 | 0.39 | 0.57 | 0.72 | 0.84 | 0.98 | 0.126 |

Acceptance was 0.77 in both, and 43% of the tokens were in the last class. We expected a larger difference. The lead is kept since it is nearly calibrated from the first token.

## On 20 separate machines

The first version ran on 20 stages of two AVX2 threads (23 GB/s, 265 GOP/s), with Granite widened eightfold and the drafter on a 21st machine. One run each, against 574afca.

| Chats | Tokens/s | After the first token | Simulated ratio |
| --- | --- | --- | --- |
| 1 | 4.2 against 2.16: 1.94 | 2.76 | About 2.6, with longer answers than the measured 50 tokens |
| 6 | 2.11 against 1.68: 1.25 | 1.30 | 1.37 (2.03 against 1.48) |

The records showed three causes.

1. **A speculative work that cannot overtake a chunk stays behind it on every stage.** Chats decoded 4.13 tokens/s while no prompt was in the chain, and 2.46 beside one.
2. **Chunks were too long.** Their length assumed 25 operations per byte, "to which no choice is sensitive". These machines have 11.5.
3. **Follow-ups of one chat took 2.3 s instead of 1.2.** The ended answer kept its slot until its flush, and counted as load, so the next prompt was not split.

Simulated ratios to no drafts, with six chats.

| Policy | These machines: tokens/s; p99 gap; first token p50, p95 | `twenty-machines.toml`, 420 GB |
| --- | --- | --- |
| First version | 1.37; 1.01; 1.08, 1.02 | 1.66; 1.04; 1.08, 1.07 |
| Chunks by measured speeds, without drafts | 1.02; 1.03; 0.97, 0.89 | 1.00; 0.98; 1.01, 1.03 |
| Chunks by measured speeds | 1.43; 1.04; 0.97, 0.91 | 1.68; 1.00; 1.12, 1.07 |
| **And drafts from 0.9 on overtake prompts (shipped)** | **1.56; 1.09; 1.06, 0.99** | **1.84; 1.02; 1.19, 1.21** |
| From 0.8 on | 1.58; 1.07; 1.11, 1.04 | 1.88; 1.02; 1.22, 1.25 |
| From 0.8 on, and chunks ignore other prompts | 1.61; 1.11; 1.03, 0.98 | 1.85; 1.05; 1.13, 1.30 |
| From 0.8 on, and prompts get as much time as those drafts | 1.56; 1.11; 1.08, 1.01 | 1.85; 1.03; 1.21, 1.22 |

Overtaking is a real trade: each row that passes a chunk delays it, so 9% more tokens cost about 10% at the first token. Whole answers end sooner, so it is on. `MIN_SHARING_PROBABILITY` above 1 undoes it.
A dense model gained nothing from it and lost 20% at the first token, so it applies to background chunks only.

**A gain of 2 with six chats is out of reach on these machines.** 574afca keeps their stages 39% busy, so it would need 78% without one rejected row.

## Other simulated cases

| Fleet, chats | Tokens/s | p99 gap | First token p50, p95 | Planner over simulation |
| --- | --- | --- | --- | --- |
| Twenty, 1 | 2.99 | 0.99 | 1.01, 1.03 | 1.05 |
| Twenty, 6, acceptance 0.05 | 1.04 | 1.00 | 1.03, 1.06 | 0.97 |
| Twenty, 24 | 1.04 | 0.90 | 1.09, 1.01 | 1.47, and 1.23 without drafts |
| Studio's wired machines, 1 | 1.98 | 0.99 | 0.99, 1.01 | 1.12 |
| The same, 3 | 1.31 | 1.10 | 0.98, 1.04 | 1.03 |
| The same, 6 | 0.99 | 1.10 | 0.93, 0.82 | 1.05 |

Six chats keep the studio's wired stages 83 to 93% busy without drafts. Rows inside their works gained 5% and lengthened the p99 gap by 93%, so with several sessions such a row is charged for the others' gaps.
With the four large laptops as stages, drafts gave 3.0, 1.71 and 1.01 tokens/s for 1, 3 and 6 chats, against 3.1, 1.69 and 0.94 without them.
The planner leaves them out at their lowest rate of 40 Mbit/s, and takes all four at 130.

These changed nothing, or lost: thresholds of 0.02 and 0.15 for a speculative work, a chain assumed more idle, a drafter that costs nothing (on a spare), and batches of different sessions'
speculative works (2.18 against 2.48 in decode alone).

## Waiting for drafts

In a short chain of a dense model, a further row costs a tenth of a trip and a further work half of one or more. So a work waits for each draft, at most as long as that is expected to save.
An estimate of the drafter's latency cannot start on one machine, where the drafter runs only during those waits. Instead a session pays for waits from a credit that accepted drafts earn.
Simulated decode of one chat: 2.0 on one stage and 1.9 on two, with the drafter on a spare. Tokens then come in bursts, so the p99 gap is 1.8 and 1.3 times as long.

On one real one-thread node (`synthetic:dense` with 24 layers, drafted by its first), 60-token answers at temperature 2 had an acceptance of 0.51 to 0.67, and came 1.73, 1.33 and 1.88 times as fast.
At temperature 0 that drafter is useless. While every stream assumed an acceptance of 0.5 anew, the ratios were 0.83, 1.05 and 0.78. Now each request moves the chain's mean by 3% toward 0.5,
and six successive answers gave 0.93, 0.93, 0.93, 0.81, 1.05 and 1.02, with 25 drafts in the first and 12 in the last. Other programs shared the memory bus.

## Giving up a drafter

A session's credit bounds its own waits, but each request got a new one, so a slow drafter cost a dense stage 7% for good. The chain now keeps one balance, in trips: a predicted token earns 0.5,
and each token costs 0.05 and its waits. Below zero, all streams are closed for 2,000 tokens. Simulated on one dense stage, a drafter twice the model's size went from 0.934 to 0.996 of the rate without one,
and one with an acceptance of 0.2 from 0.980 to 0.995. A fixed limit on acceptance would have missed the slow one. A download without progress for 20 s fails like a drafter that no chain reaches, and the leader assigns another node.

## The cost model

A token waits for `1 - acceptance × (1 - cost)` of a stage's decode time. The cost is the stage's share of the layers, or a row's share of a batch plus 0.25 if that is less,
plus 0.4 of the stage's time with prompts, plus the fifth power of its utilization. It is fitted to the cases above, and stays a sum over stages, as the search needs.
Acceptance is observed, with a prior of 0.75. The observed traffic had counted decode steps, so drafts made it report four times the prompt tokens per output token; it now counts tokens.

## Not built

- **A second branch for the drafter's second choice.** It needs its own KV pages and sampler state on every stage, and only one chat has the idle time for it. See [its estimate, and later changes of the policy](loaded-chains.md).
- **The output head on another machine than the last layer.**
