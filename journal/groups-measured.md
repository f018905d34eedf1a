# Groups on separate machines

## Questions that one machine cannot answer

On one machine the members share a memory bus, and an exchange has no latency. So these need separate machines:

1. With a forced placement, how much faster than caa3220e's chain are six chats and one chat, when 20 one-thread machines exchange over a real network?
2. Which group size is best there, and where does a token's time then go?
3. What remains of that at full size, where eight threads make an exchange eight times as expensive in proportion?

All runs are model-run, on shared Zen 4 VMs with AVX-512, links of 1 to 2 Gbit/s through tunnels, and round trips of 2 to 4 ms. Each figure is one run. Groups were forced, with equal shares.

## One thread on each of 20 machines

`synthetic:studio,layers=20` and `real-chat --requests 12 --history-tokens 8000 --seed 7`. The three clusters ran **at the same time** on the same eight-core machines, each on its own two cores, so they met the same noise and shared the links.
Two of the 20 machines had 35% steal time, and were replaced beforehand. The groups ran d457f7b6, which lacks the fan-out of decode works and the window of two chunks for each group.

| | caa3220e | Groups of 2 | Groups of 4 | Goal |
| --- | --- | --- | --- | --- |
| Six chats, tokens/s | 1.30 | 1.48 (1.14) | 1.49 (1.15) | 2 |
| Of the pooled roofline | 20% | 25% | 25% | 50% |
| One chat, decode alone over 32 tokens | 1.53 | 1.92 (1.25) | 2.05 (1.34) | 3 |
| First token, median; p95, s | 12.3; 72 | 10.7; 81 | 12.1; 95 | Half |
| Six histories, s | 139 | 126 | 136 | |
| A token of six chats, ms: computing | 537 | 297 | 163 | |
| In exchanges | | 159 | 298 | |
| Queueing; on the ring's links | 67; 75 | 65; 79 | 53; 77 | |
| Busy, median machine | 37% | 44% | 50% | |

All 12 answers of the groups of 4 (3,144 tokens) equal the reference, and those of the groups of 2 equal them in text and log-probabilities. Those of caa3220e were not checked.
With 20 layers the head is 11% of the weights that a token reads, instead of 2%. That flatters groups, which divide it.

**The exchanges take back what the division gains.** Computing falls as expected, but each of 40 exchanges costs 4.0 ms in groups of 2 and 7.5 ms in groups of 4. The emulation had assumed 1.1 to 2.4.
A Python loop beside the chats, which spun for 3.5 ms and then exchanged 10 kB with each peer, shows the network's part:

| Members | Mean time of an exchange in each group, ms | p99 |
| --- | --- | --- |
| 2 | 1.3, 1.3, 1.3, 1.5, 1.7, 2.4, 2.5, 2.7, 2.7, 8.4 | 5 to 41 |
| 4 | 2.0, 2.1, 2.2, 4.6; the group with the slowest pair failed to connect | 7 to 22 |

So a half to two thirds is the network with its tail. We attribute the rest to waiting for the slowest member, without having measured that separately.

## Two-core machines

We expected two-core VMs to suffice, and they did not. They had 10 to 45% steal time, mean round trips of 2.5 to 13 ms, and other slow machines every few minutes. One chat in groups of 4 got 1.82, 2.24 and, after three
replacements, 1.47 tokens/s, with exchanges of 6 to 9 ms. Six chats got 1.22. caa3220e got 1.53 and 1.13 on 20 other such machines. A chain pays the mean of that noise, and a group its maximum.

## Full size

`synthetic:studio` on the same 20 eight-core machines, one after another, with 7f06e9fb. Ten groups of 2 loaded in 95 s. The eight answers of the first run with eight threads and of the last two rows' second run (172 tokens) equal the reference.

| Decode alone, 16 to 32 tokens | Tokens/s | Computing, ms | In 193 exchanges | Queueing and links |
| --- | --- | --- | --- | --- |
| caa3220e, one chat | 0.91 | 1,026 | | 75 |
| The chain of 7f06e9fb | 0.91 | 1,025 | | 72 |
| Groups of 2, eight threads, two runs | 0.48, 0.69 | 815, 666 | 1,087, 670 | 180, 117 |
| Six threads, two runs | 0.82, 0.62 | 537, 867 | 565, 602 | 111, 141 |
| Six threads, each of six chats | 0.83 | 591 | 447 | 202 |

**On this network, groups of 2 make one chat slower at full size:** 0.53 to 0.91 times. They can save at most 513 ms, and 193 exchanges of 2.3 to 5.6 ms cost as much or more. They break even at 2.6 ms, and the goal of 1.5 times needs 0.7 ms.
We guessed that eight spinning threads starve the network threads. Six threads shortened the exchanges a little, within the noise. We therefore did not run `real-chat` on these groups.

## Six chats on one machine

`scripts/benchmark-groups` with 20 one-thread nodes, a context of 8,192 and 12 requests gave no ratio, because our timeout of 420 s for each run, including loading and the reference check, was too short.
caa3220e finished two of three runs, with 0.86 and 0.87 tokens/s. Groups of 4 at 7f06e9fb printed no figure: one run had reached its reference check, and two had not.
So their whole run was not much shorter than the chain's, and it used 35 to 45% more CPU time. That speaks against a factor of 2 there. A repetition needs a timeout of 900 s.

## The cost model

The planner treats a group as one machine with the pace of its slowest member, and adds the slowest link's delay for each exchange. For the one-thread machines with a delay of 1 ms on each link, it predicts 1.20, 1.68 and 2.32 tokens/s, against the measured 1.30, 1.48 and 1.49.
**It is 56% too high for groups of 4,** since it knows no spread of latency or speed. It must learn those before it may choose groups.

## Planned groups on 20 one-thread machines

One model-run pair with default settings, on 20 shared two-core VMs with `--threads 1`, `synthetic:studio,layers=20`, a context of 8,192 and 12 requests of `real-chat`. The planner of 1aed8977 formed groups of 3, 4, 7 and 6 with unequal shares. The answers were not checked.

| | caa3220e | 1aed8977 | Ratio | `plan` predicted |
| --- | --- | --- | --- | --- |
| Six chats, tokens/s per session | 1.49 | 1.47 | 0.98 | 2.27 |
| The same after the first token | 1.82 | 2.08 | 1.14 | |
| One chat, decoding | 2.16 | 4.46 | 2.07 | 3.7, with prompts |
| First token, median; p95, s | 5.3; 21 | 6.8; 36 | 1.27; 1.7 | |
| Histories, s | 85 | 128 | 1.5 | |

**Groups double one chat, leave six as they were, and slow prompts down.** With six chats a token spends 266 ms in exchanges, against 95 alone, and computes for 120. The group of seven was up to 85% busy, and that of three 24 to 39%.
We guess that the cost model misses the exchanges of prompt chunks, whose bytes also take these machines' second core. That was not traced.
