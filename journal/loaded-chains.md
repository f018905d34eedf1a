# Drafts in a chain that is already busy

## Problem

With six chats on 20 separate machines, drafts gained 1.3 to 1.8 against a goal of 2, and first tokens came later. On the studio's 14 shaped hosts, which share one
machine's memory bus, the release with drafts measured **0.73 to 0.79** of 574afca: 38% of its drafts were accepted, and every layer took 60% longer.

**All other figures here are simulated** and model-run, as ratios to the earlier policy without drafts on the same chain, over 4 to 12 seeds at an acceptance of 0.75.
Differences below 1% of the rate or 4% of a first token are noise. First tokens are geometric means of the 30th to 70th percentile ("p50") and of the top 12% ("p95").
"Benchmark" is the widened Granite with one fleet's measured speeds and `--session-exponent 0.76 --batch-exponent 0.89`. It gave gaps of 154 and 464 ms (p50, p99) where the machines had 145 and 464.
"One bus" adds `--one-machine --shared-gb-per-second 90` with threads of 18 GB/s and 200 GOP/s.

## Where the time goes

| Share of a mean stage's time, six chats, % | Needed works | Accepted | Dropped | Prompts | In all | A request: to the first token; after it |
| --- | --- | --- | --- | --- | --- | --- |
| Benchmark, no drafts | 19 | | | 21 | 40 | 3.2; 22.2 s |
| Benchmark | 7 | 22 | 7 | 32 | 73 | 3.8; 12.4 s |
| 420 GB on twenty | 11 | 30 | 15 | 16 | 74 | 18; 98 s |
| 420 GB on the wired studio | 44 | 11 | 1 | 30 | 87 | 69; 217 s |

Waste is the smallest part. With equal stages that never idle or waste, the limits are 2.6, 3.2 and 1.2. The benchmark's slowest stage allows about 2.1, and more than half of the useful time is
prompt arithmetic, which no policy removes. Twice the tokens are twice the prompts, so every policy lay near one line: **1% more tokens cost 2 to 4% at the p95 first token.**

## Each change by itself

| Change | Gain in tokens/s |
| --- | --- |
| **Drafts follow a prompt's last chunk,** before its first token | 2% for one benchmark chat, under 1% for six |
| **A draft that would wait for a chunk joins its pass** | 2.5% on the benchmark, 1.5% on one bus, 0 at real size |
| **Only chunks count as a backlog, whose share is 1.5 instead of 2** | About 3% and a shorter p99 gap, on that line |
| A work's probability must reach 1.4 times the slowest stage's utilization by needed rows | 2 to 4% on one bus, but -2 to -4% on separate machines |
| **Instead, 0.7 times that utilization times the squared contention, which also lengthens chunks** | A further 1 to 5% in all six cases |
| A backlogged stage runs a session's queued works together (f9e67811, removed in 424c943) | Up to 3% without a threshold, at most 1% with it; p99 gap +7 to 29% |
| The same across sessions; needed rows join chunks too | -2%; -6 to -9% with more than twice the gap |
| Drafts from 0.5 on overtake prompts, which get no share | 14%, with twice the p95 first token |
| Chunks from 8 rows instead of 16 beside other sessions | 0, and the p50 first token 3 to 6% sooner; on one bus -1% and 4% later |
| Short prompts get a share of 4 | -10%; p50 first token -13%, and twice the gap |
| A drafter that costs nothing; one that takes twice its calculated time | 1%; -4% |
| The drafter precedes the prompts of a stage on its node | 0 to 2%, on that line |

**Contention** is the recent time of a decode row over its time at the speeds that the nodes measured, from 1 to 1.6. A cost that all stages pay is invisible to each stage's own queue, and this sees it.
Nodes that measured their speed while the bus was busy hide it. Threads of stages slower than 10 ms no longer spin, which drafts had made them do; that was not timed.

| Case | Before | After | p99 gap | First token p50 | p95 |
| --- | --- | --- | --- | --- | --- |
| Benchmark, 6 chats | 1.58 | 1.66 | 1.03 to 1.00 | 1.15 to 1.19 | 1.17 to 1.23 |
| Benchmark, 1 | 2.58 | 2.57 | 0.99 | 1.00 to 1.03 | 1.01 |
| Benchmark on AVX2, 24 | 1.03 | 1.12 | 1.06 to 0.98 | 1.10 to 1.32 | 1.12 to 1.42 |
| 420 GB on twenty, 6 | 1.84 | 1.86 | 1.03 to 0.97 | 1.13 to 1.15 | 1.09 to 1.13 |
| The same, 1 | 2.84 | 2.84 | 0.99 | 1.00 | 1.00 |
| Wired studio, 1 | 1.90 | 1.89 | 0.99 | 1.01 | 1.00 |
| The same, 3 | 1.35 | 1.37 | 1.14 to 0.97 | 1.07 to 1.19 | 1.05 to 1.10 |
| The same, 6 | 1.00 | 1.04 | 1.10 to 0.93 | 0.92 to 0.99 | 0.94 to 1.05 |
| Studio on one bus, 14 stages, 6 | 0.99 | 1.10 | 1.23 to 0.98 | 1.16 to 1.19 | 1.21 to 1.28 |
| The same, 10 stages | 1.00 | 1.06 | 1.05 to 0.85 | 1.01 to 1.04 | 0.98 to 1.14 |
| Twenty on one bus, 6 | 1.03 | 1.19 | 1.32 to 1.05 | 1.50 to 1.43 | 1.35 to 1.39 |

"Before" has the first change. A drafter with an acceptance of 0.02 gives 1.00 on the benchmark with one and six chats. The constants were chosen on these seeds. On one bus, 14 stages without drafts are 7% slower than 10, so the simulation explains 0.92 of the measured 0.75, and not the rest.

**Measured again** on that studio with the fixed threshold (e02f4ec0, three pairs of eight requests): 0.78, 0.88 and 1.04 of 574afca. Dropped works took only 1 to 2% of the time.
The 14 stages had 14 fewer layers on the workstations, and a trip took 580 to 675 ms of computation instead of 445 to 500, and 60 ms more on the links.

[Later changes](drafts-at-full-size.md) lowered the threshold for overtaking, and removed the joining of a chunk's pass.

## Wrong guesses

- Merging was expected to relieve the bottleneck. Merged works part again at the next stage, so the first row loses time and the second gains none, on every backlogged stage.
- The drafter's node was 94% busy and looked like a bottleneck. Much of that is improbable drafts in idle time.
- **A branch for the drafter's second choice** was estimated with a free drafter whose second choice has 55% of the remaining probability. One chat decodes 14% faster on 16 equal stages and 5% on six,
  with half as many rows again. It needs forked pages, states and samplers, and was not built.
