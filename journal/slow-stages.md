# Queues in a chain that mostly idles

## Problem

At full size, a token queued for 212 ms of 1,100 on machines that idled for two thirds of the time, and for 68 of 423 on faster ones. We had blamed prompt chunks.

**Every figure here is simulated unless it says measured.** Chats are `synthetic:studio`, 18 requests, the mean of seeds 7 to 12.

| Fleet | `simulate-chain` options |
| --- | --- |
| Zen 4 | `--fleet fleets/full-size.toml --thread-gb-per-second 10` |
| Drifting | The same with `--drift 10`: reads are 5 to 30% slower than planned, and each machine has a third of its speed for a tenth of the time, as status reported on shared VMs |
| Zen 5 | That file with 98 GB/s, 3,300 and 2,900 GOP/s, and `delay_ms = 0.5` |
| Drafts | Zen 5 with `--draft synthetic:micro,layers=1` |

## The cause

Taking all time shares from prompts removes only 6 ms of 123. The rest is a convoy: no decode step overtakes another, and a step at 24,000 positions takes longer on every stage than one at 1,000. All sessions
catch up with the longest context and then travel at its speed. That session now waits at the first stage for those that are about to catch up. The wait counts as queueing.

## Each change by itself

Tokens/s per session; queueing in ms; first token p50 and p95 in s.

| | Zen 4 | Drifting | Zen 5 | Drafts |
| --- | --- | --- | --- | --- |
| Before | 0.964; 123; 12.8, 118 | 0.724; 167; 19.9, 200 | 1.653; 67; 6.7, 47 | 3.11; 41; 7.4, 48 |
| **Short contexts overtake** | 1.030; 49; 13.1, 119 | 0.754; 115; 19.7, 214 | 1.751; 24; 7.0, 47 | 3.13; 34; 7.7, 48 |
| **No share for prompts on a stage that decode rows leave 70% idle** | 0.973; 117; 13.2, 120 | 0.730; 154; 19.8, 203 | 1.659; 64; 6.8, 47 | 3.11; 35; 7.5, 49 |
| **Chunks from 8 rows instead of 16, and less weight on other prompts** | 0.963; 126; 11.6, 113 | 0.719; 175; 19.5, 191 | 1.645; 68; 6.3, 47 | 3.12; 45; 6.7, 48 |
| **A slow or contended stage merges a prompt's queued chunks** | 0.965; 123; 12.8, 118 | 0.725; 166; 19.2, 201 | 1.652; 67; 6.8, 47 | 3.11; 41; 7.4, 48 |
| All | 1.050; 36; 10.2, 116 | 0.765; 100; 16.4, 211 | 1.762; 21; 5.7, 47 | 3.17; 26; 5.9, 48 |

The studio and `six-machines.toml` change by under 1%: their stages are busy.

The long context pays for being overtaken: the p99 gap rises by 11 to 25%. With 0.45 sessions for each stage, overtaking still gains 1%. With 0.6, on ten stages, twenty stages and ten groups of two, it gave -2 to +1%
and a p99 gap 33 to 45% longer, so it now ends at 0.5 instead of 0.7. In groups of two and four, no other setting of this entry gained more than 1%, and twice the batch limit lost up to 9%.

## Crowds

Four changes act only with many sessions. Each row lacks one of them. Tokens/s in all; first token p50 and p95 in s; one seed.

| | `--short-chats 40` on Zen 4 | 192 on two layers and two machines |
| --- | --- | --- |
| Before | 20.0; 26.6, 37.8 | 420; 0.7, 18.1 |
| All | 22.4; 23.2, 27.7 | 520; 0.6, 2.3 |
| Without longer chunks on a saturated chain | 17.7; 17.6, 37.5 | 520; 0.6, 2.3 |
| Without counting the experts that a batch's rows share | 21.5; 24.2, 29.4 | 419; 0.6, 3.8 |
| Without counting waiting prompts toward the batch size | 21.3; 28.9, 32.6 | 525; 0.7, 2.9 |
| Without the backlog's share for four waiting prompts | 22.4; 23.3, 27.7 | 476; 12.2, 16.0 |

With `--burst 40`, the median first token comes after 31 s instead of 44, at 33 tokens/s instead of 35.

## A slow stage batches more

A saturated stage exceeded the batch limit by one row. If it is 1.6 times as slow as the mean stage, all sessions queue there, and it now takes four times that many.

| Drifting, tokens/s | One row more | Twice that limit | **Four times** |
| --- | --- | --- | --- |
| `--burst 40`, three seeds | 26.3, 16.8, 16.0 | 26.3, 19.6, 18.0 | 26.3, 20.6, 18.8 |
| `--short-chats 40` | 13.1 | 13.8 | 13.9 |
| 21 chats on 20 stages of one layer, for each | 0.491 | 0.504 | 0.505 |
| Six chats, for each | 0.765 | 0.765 | 0.765 |

Those 21 chats also showed that long prompts aged too slowly. A measured run had left two of 6,200 tokens waiting for 500 s after a loss. Counting one row less for each two rows of others, instead of four,
lowers the p95 first token from 108 to 94 s at the same rate. One for each row gave 98.

## Did first tokens regress?

One measured pair on shared VMs had the median first token rise from 12 to 17 s after caa3220e. That release's scheduler, with the drift ported to its simulator, does not show it:

| Tokens/s; first token p50, p95 in s | caa3220e | Before this entry | After its first table |
| --- | --- | --- | --- |
| Zen 4 | 0.957; 12.9, 150 | 0.964; 12.8, 118 | 1.050; 10.2, 116 |
| Zen 5 | 1.650; 7.0, 63 | 1.653; 6.7, 47 | 1.762; 5.7, 47 |
| Drafts | 3.10; 8.2, 72 | 3.11; 7.4, 48 | 3.17; 5.9, 48 |
| Drifting, eight seeds | 0.705; 21.1, 261 | 0.714; 20.7, 209 | 0.751; 17.1, 219 |
| The studio | 0.987; 20.9, 431 | 0.955; 20.9, 380 | 0.956; 21.5, 376 |

Drift alone moves the median from 13 to 21 s, which is more than the measured difference. The studio has traded 3% of its rate for a p95 that is 13% sooner: a backlog's share of 1 instead of 1.5 undoes both.

## What stands in the way

The aims were half of both first-token times, twice the rate of forty chats, and 1.5 times the studio's rate. No constant gets there:

| Changed beside all the above | Result |
| --- | --- |
| Chunks from 4 rows; `STAGE_IMBALANCE` 0.8 or 0.5; a window of two chunks for each stage; more threads for prompts | The mean first token moves by under 4% on Zen 4, Drifting and Drafts |
| No merging of queued chunks | Alone it had gained nothing, but beside short chunks the median is 11 to 18% later without it |
| A backlog's share of 3 | Drifting: p95 5% sooner, rate 3% lower |
| Nine settings of shares, batches and threads in the studio | At most 4% more, with a p95 that is 23% later |
| Five layers on each of its large laptops | 5% more, or 11% with drafts, and a p95 30% sooner. Its wired machines are 85% busy, so idle time cannot give more than 18% |

- **A short prompt** of 190 tokens needs about 6 s in the idle chain, by the cost model: its 48 chunks of four rows each read a quarter of the experts, and longer chunks cross 20 stages more slowly. Half of the earlier median is 6.4 s.
- **A long prompt** takes the busiest stage's work plus one longest chunk for each other stage, in any order of chunks. 12,000 tokens take 86 s in the idle chain, so a p95 of 75 s beside five chats is out of reach.
  The same term keeps the histories at 83% busy. Shorter chunks raise that share and not the speed.
- **Forty chats** on 20 stages form batches of two, which read 79% of what two single rows read. Groups form larger ones. On 40 layers, groups of four give 1.13 times the chain's rate at round trips of 2 ms,
  and 1.25 with an `INTERLEAVING_MARGIN` of 1. At 5 ms they lose.
- **One stage at 40% of the others' speed** limits six chats to 0.87 tokens/s, or 1.17 with drafts, and the p95 first token is 295 to 356 s. With two layers instead of five on it, they get 1.05 or 1.83, and 129 to 170 s.
  Larger batches there do not help six chats. Only the planner can.

## Measured

One model-run at full size, on 21 shared Zen 4 VMs and with the first two tables' changes, gave 0.89 tokens/s. A token took 879 ms computing, 99 queueing and 56 on links, and first tokens took 10.2 s (median) and 112 s (p95).
Some machines were slow, and the queueing is that of Drifting: 10% of a token, against 19% and 16% in two runs of caa3220e on other machines. The aim of 5% is met only in simulation, with equal machines.
