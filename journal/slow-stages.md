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
