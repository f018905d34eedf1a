# How the members of a group work together

## Problem

At full size, machines waited for two thirds of the time, since a token used one of them at a time ([where-the-time-goes.md](where-the-time-goes.md)). The members of a group compute each layer together,
and exchange sums after each block. They must agree on what to compute without a further latency, and must never deadlock.

## Designs

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who forms batches | Each member, by the same rule. Contributions are keyed by work and pass, so disagreement costs only time | A leader: one more latency for each decision |
| A waiting job | Plain data in the queue | A suspended coroutine, which would hold one of two workspaces |
| Members that disagree | A waiting member computes any block that another member has sent | Timeouts, which need a clock in the queue and cost their length |
| A session's next chunk | Runs while the previous one travels, and is suspended for it | Taking turns: both chunks would leave late |
| The output head | Each member computes a range of the vocabulary, in passes of at most 12 rows | Whole on the last member |

Without the rule for disagreement, two members deadlock: one holds a row back for its batch, and the other, with a smaller row limit, holds the rest of that batch back for the row.

**The seeded simulator found one hang.** A decode work that was lost between two members left the first waiting, and it held other jobs back. The audit follows only the oldest work, which was one of those, and found it.
Audits then released overdue holds. That mechanism went when decode works moved to the members' links, which lose nothing without ending the incarnation.

## Measured

Four one-thread processes on shared cores, one group, `studio,layers=4,experts=16`, a development build, one run each:

| | Tokens/s, one chat | Six chats, each | Busy, last member; the others |
| --- | --- | --- | --- |
| The head whole on the last member | 11.2 | 4.1 | 93%; 21 to 38% |
| **The head divided** | 27.2 | 8.1 | 92%; 63 to 69% |

The head is 2.4 layers of this model, so the gain is far smaller with 96 layers. An exchange took 0.1 to 0.5 ms here, including the wait for the slowest core.

Twenty one-thread processes on an idle 32-core machine, loopback, `studio,layers=20`, release builds, `scripts/benchmark-groups`, one run each. No answer was compared with the reference.

| | caa3220e, a chain | ed066363, five groups of 4 | Ratio |
| --- | --- | --- | --- |
| One chat, tokens/s over 32 tokens | 2.16 | 4.88 | 2.25 |
| Its token, ms | 448 computing, 11 on links | 147 computing, 48 in exchanges, 6 on links | |
| Six histories of up to 2,000 tokens, s | 67.8 | 48.6 | 1.40 |

The goal for one chat was 3. A member computed its quarter in a third of the time, and waited 1.2 ms in each of 41 exchanges, probably for the slowest member, since a hop took 0.5 ms.
**Six chats were not measured:** both runs of `real-chat` reached the timeouts that we had set (680 and 500 s, including the loading) before they printed a result.

## Simulated

`simulate-chain`, 20 machines, `studio,layers=20`, 18 requests, two or three seeds. **Slow** machines have one thread (6.5 GB/s, 125 GOP/s) and 250 Mbit/s. **Fast** ones have eight times those rates and 1.8 Gbit/s.
Round trips take 2 ms. Figures are tokens/s per session in `real-chat` unless stated.

| Slow machines | Chain | Groups of 2 | Of 4 | Of 5 |
| --- | --- | --- | --- | --- |
| Six chats | 0.46 | 0.74 | 0.99 | 1.03 |
| One chat, decode | 0.66 | 1.18 | 1.95 | 2.20 |
| First token, median; p95, s | 27; 368 | 27; 451 | 24; 544 | 26; 646 |

The following changes were each made by themselves, in groups of 4.

**A decode work goes from the first member to all others,** instead of along the ring: 1.95 to 1.98 with one chat.

**The window counts two chunks for each group.** One left members idle whenever sums travelled:

| Chunks for each group | Six histories, s; busy | 4,096 tokens alone, s | Six chats | First token p95, s |
| --- | --- | --- | --- | --- |
| 1 | 941; 64% | 79 | 0.99 | 529 |
| **2** | 693; 87% | 68 | 0.96 | 439 |
| 3 | 682; 88% | 68 | 0.96 | 424 |

**Another session's block during an exchange.** We expected a large loss from always interleaving, since sessions that share a group all leave it late. The loss is 1 to 6%, because background chunks use the gaps as well:

| Interleave if the exchange is | Slow | Fast | Fast, decode alone | Fast, groups of 2 |
| --- | --- | --- | --- | --- |
| Never | 0.969 | 5.70 | 7.16 | 4.37 |
| **At least a block** | 0.958 | 5.87 | 7.92 | 4.37 |
| At least half a block | 0.958 | 5.74 | 7.91 | 4.31 |
| Always | 0.951 | 5.75 | 7.88 | 4.12 |

The chain of fast machines gives 3.30. The thresholds fall as more sessions wait.

**Batches of six chats gain little.** Against the scheduler's row limit, a limit of 1 loses 2 to 3% on slow machines, and a limit of 2 loses 11% on fast ones. Making a row wait for one that is a block behind
loses 10%: the batches then travel together and leave groups idle.

## Time for prompts

The full-size run booked 212 of a token's 1,100 ms as queueing, and we blamed the time that decode rows give to prompts. **The simulation does not support that.** With no such time at all, tokens on `twenty-machines`
come 2.9% sooner. The rest is probably rows that queue behind each other at slow machines, of which that run had nine; nothing has measured it.

| Shares for a backlog; a short prompt; others | `twenty-machines` | `studio` | Slow groups of 4 |
| --- | --- | --- | --- |
| **1.5; 0.5; 0.1** | 0.800; 16.0 and 199 s | 0.955; 21.1 and 432 s | 0.975; 25.6 and 400 s |
| 1.5; 0; 0 | 0.817; 15.8 and 205 s | 0.977; 22.9 and 468 s | 0.985; 25.2 and 402 s |
| 0.5; 0.5; 0.1 | | | 1.031; 25.4 and 629 s |
| 0; 0; 0 | 0.821; 16.1 and 204 s | 1.005; 24.5 and 533 s | 1.058; 31.1 and 669 s |

Each cell has the rate, and the median and p95 first token. The shares stay: smaller ones delay first tokens on busy machines, and zero would starve prompts beside many chats.

## What stands in the way

**First tokens are not twice as soon.** A chain already spreads a prompt over its machines in chunks, and groups use the idle time in which it did so. A prompt of 1,000 tokens alone takes 25 s instead of 33.
**A group waits for its slowest member at every block,** so noise that a chain averages out adds up ([groups-measured.md](groups-measured.md)).
