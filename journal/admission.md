# Admission by the pages in use

## Problem

A request reserved pages for its `max_tokens`, whose default is the whole context, and ordinary admission ended at `--sessions`. Forty short chats therefore queued for six
slots while they needed 7% of the cache, and a short chat waited behind six pastes until one of them ended. Fairness had its own mechanism on top: three queues, output
that was deferred to a later session, and a reservation that each router had to store for a restart of the first stage.

## Design

A session reserves its known tokens and 64 more, and extends that as it generates. All streams have one rank: each user's first stream, then each user's second, and
the oldest among equals. That order answers every question that had its own rule.

| Question | Answer |
| --- | --- |
| Who yields when the pages run out | The lowest rank. Any `--sessions` contexts fit, so that many always continue |
| A user with two sessions fewer | The request outranks that user's last session, and may preempt it |
| A restart of the first stage | Routers send each stream's age, from which the same order follows. Reservations are gone |
| A long prompt that short ones pass | It takes its turn before them, and preempts them once the older sessions leave enough |

| Choice | Instead of | Why |
| --- | --- | --- |
| A further session needs room for 512 tokens of every session | Only its prompt | A pause within an answer is worse than a place in the queue |
| Each session counts its own pages, also shared ones | Counting each page once | The sessions' token lists then take no more memory than before |
| The limit is a function of the slot count | A stored field of the chain | No format changes. The further decode rows come out of the existing window, so no buffer grows |
| One scope exceeds the slots only while it is alone | A fixed limit for each scope, or none | A front end may send 40 people as one scope, but a script's 48 sessions must not slow another person's chat. `flex` is the same rule with a limit of zero |
| At most 1.5 constrained sessions for each slot | No limit | Each needs a worker process, and workers that take turns replay their text |

These alternatives were judged on paper.

## Results

`synthetic:moe,layers=18` on three one-core hosts at 1 Gbit/s, in a virtual machine whose other cores were busy. Forty keys sent two chats each, of 100 to 360 tokens.
A third of the answers were compared with the reference, and equalled it. The last two rows alternated.

| | First token p50; p95 | Whole answer p50; p95 | Tokens/s |
| --- | --- | --- | --- |
| 574afca, one run | 33.0 s; 42.8 s | 39 s; 50 s | 163 |
| Defaults | 1.7, 1.6, 1.8 s; 4.0 to 4.7 s | 32 to 37 s; 56 to 67 s | 176, 161, 181 |
| `--sessions 40 --context 4864` | 1.9, 1.8, 1.5 s; 4.3 to 4.7 s | 29 to 37 s; 56 to 66 s | 158, 169, 194 |

Rows of this model share few weights, so the throughput hardly rises. The wait moves from before the answer into its speed, and the slowest answers end later than from a queue.

With six chats, `simulate-chain` gives 0.974 tokens/s on the studio against 0.978 before this change and the single rule for issuing rows, and 1.282 for both on twenty machines.

Short chats beside heavy requests, one run each. The table has the first token's p50 and maximum; alone they were 0.4 to 0.6 s and 0.6 to 0.9 s.

| | Beside 150 requests of one key | Beside six pastes of 10,000 tokens |
| --- | --- | --- |
| 574afca | 1.0 s; 1.6 s | None until the pastes were cancelled, after 50 s |
| Admission by pages alone | 2.2 s; 4.1 s | 3.4 s; 6.2 s |
| With the two changes below (the pastes' first 50 s) | 1.2 s; 2.0 s | 0.8 s; 2.2 s |

- The 42 preempted sessions of that key still had their prompts in the window. A preemption now drops chunks, as a cancellation does.
- A prompt becomes overdue after four chunks of others, so six long ones kept each other overdue, and all preceded a short one. That count now grows with the number of waiting long
  prompts. In a unit test the median wait fell from seven chunks to two, and `simulate-chain` changed by under 2%.

Sessions that all grow to the context were tested with twelve on the mock chain and three on real processes, at 2,048 tokens, and later with forty at 32,768.

Those later runs, one each, had cores of their own:

| | Result |
| --- | --- |
| Forty chats on `synthetic:micro,layers=3`, growing by 7,800 tokens a turn | They had reached 23,000 to 31,000 tokens when the run's 290 s ended. None failed, the cache stayed under 97%, and the longest wait for a first token was 106 s |
| The same in four turns, with a release build and no time limit | All 40 reached 32,749 tokens within 84 s. None of 160 requests failed, no node exceeded its budget, the longest wait for a first token was 33 s, and five checked answers were exact |
| 63 short chats beside six pastes | First token p50 0.40 s, at most 0.91 s, with no change to the scheduler. Alone they took 0.15 s, a third of the time above |
| A chat's whole answer beside 30 `flex` answers, twice | 11% and 6% longer, mostly from 60 ms before its first token |
| The same beside six `flex` pastes | 10% and 3% longer |
| Both with a release build, in three alternating rounds of four answers of 1 s | 7, 13 and 13% beside the answers, and 7, 7 and 3% beside the pastes. The first token is about 30 ms later; the other 50 to 90 ms beside the answers were not traced |
| Answers of 3 s beside the `flex` answers, three rounds of two | 4% longer on average; the rounds gave -12, 19 and 9% on a busy machine |

## What is left

- The session limit is fixed. Nothing measures whether a further session still lowers the users' total wait.
- Responses do not report the `flex` tier.
