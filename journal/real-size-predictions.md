# Predictions for real-size layers and observed traffic

## Problem

The [cost model](cost-model.md) assumed prompts of 180 tokens, 2.5 for each output token, whatever the users did. It predated background
prompts, cost-based chunks and 8-bit attention, and gave no time to the first token. On five fleets of 100 machines, `plan` had not finished after 8 s.

## Observed traffic

| Where to count | Verdict |
| --- | --- |
| The node that accepts a request | Up to every member would gossip changes |
| The replicated state | It would survive restarts, but changes a stored format and commits all day |
| **The first stage, as it issues work** | One node for each chain, and it sees what was really computed |

The first two were only reasoned about. The totals cover a week, so that a plan does not follow the time of day. A prior of 100 requests keeps one
pasted document from moving layers. Prompts that are recomputed after a failure count too.

## Chat

Errors against [the simulation](chain-simulation.md), on 20 chains of 1 to 20 stages with 1 to 16 sessions, 17 of them with a mixture of experts. The variants
were compared in a throwaway copy of the formulas without the output head.

| Model, with observed traffic and the scheduler's chunk rule | RMS error | Range |
| --- | --- | --- |
| Unchanged | 13.0% | -25 to +5% |
| Decode rows wait half as long, as for constant service times | 9.9% | -20 to +6% |
| Threads that decode does not need do the prompts' arithmetic | 7.9% | -19 to +9% |
| **Both** | 6.9% | -13 to +11% |
| Both, and half the wait of prompts | 7.1% | -12 to +12% |
| Both, and the executor's smaller prompt share of 0.3 | 12.9% | -13 to +24% |

The shipped code gives -19 to +8% on the same chains, which also chose the variant. Its worst case has 100 Mbit/s links with a round trip of 4 ms, which count
as Wi-Fi and are halved.

## First tokens

The prediction follows each chunk through the stages and hops. On 19 of those chains it is within 7% of the simulation for 50 and 4,000 tokens, and on the
halved links +24 and +46%. Both use the same kind of layer cost, so that checks the pipelining alone. These comparisons precede the next change.

| Run on virtual machines | Measured | One attention rate | By position and head size |
| --- | --- | --- | --- |
| Chat, 12 layers on 6 machines | 3.5 tokens/s | 3.19 | 3.40 |
| Chat, 96 layers on 20 | 1.4 tokens/s | | 1.61 |
| 4,096 tokens on those 20 | 20 s | | 20.8 |
| 30,000 tokens, 8 layers on 2 | 79 s | 124 | **97.6** |

Nodes timed attention with heads of size 64 at 2,048 positions. One core with 600 GOP/s in matrices gave these GOP/s:

| Positions | 512 | 2,048 | 8,192 |
| --- | --- | --- | --- |
| Head size 64 | 215 | 360 | 350 to 450 |
| Head size 128 | 235 | 450 | 480 |

Nodes now time size 128, as most real models have, and the model counts the 450 positions that keep 16 bits twice. The last column applies the factor of 1.25
to the rates that those nodes had measured.

The 30,000 tokens still miss by 24%. To take 79 s, attention would have had to exceed the nodes' matrix rate, which no kernel measurement shows.
Our guess is that those machines ran faster than they had measured. We fitted no constant to one run. A fleet file's default attention rate rose from 0.25 to 0.74 of its matrix rate.

A later check used one node with one thread and `synthetic:studio,layers=1,experts=32`, on a core that other programs used at times.

| Prompt tokens | Predicted | CPU time | Elapsed |
| --- | --- | --- | --- |
| 50 | 0.145 s | 0.15 | 0.15 |
| 2,000 | 3.77 | 4.16 | 4.16 |
| 16,000 | 44.3 | 43.9 | 63.9 |
| 30,000, in an earlier start | 120 | not recorded | 208 |

That node measured attention at 0.62 to 0.65 of its matrix rate, so the factor of 1.25 above may be generous.

## The time of `plan`

Backups and the failure table search a repair for each member, each with four sets of hosts for up to six slot counts, and backups repeated that four times.
Above 12 members they now try only the seed orders, take the first small repair and run once. A search also ends before it builds its tables if the hosts cannot
hold the model; without that, 96 full machines with no spare still took over 10 s.

Ten fleets of 96 to 100 machines then took 0.3 to 1.5 s of CPU time for six sessions, and at most 0.9 s for 48, in a development build.

## Backups that never converged

The new costs failed the test that backups are stable. With disks of 1.5 times the memory, the old code had converged in four rounds by luck: one case now took ten rounds, and
another had not converged after twenty. Allowing more rounds was the wrong fix. The copies for a repair that shifts layers were made as far as they fit, and each partial set changed the next
round's repairs. They are now made all or not at all. All 16 cases then converged within seven rounds, and in those two the failures that need a transfer fell from 5 and 6 of 6 to 4.

The studio had also kept six slots after the loss of a desktop only by luck, through copies that laptops held for a workstation. With the new costs it kept four to six. Where the wired repair
gives up slots, the copies for one that keeps them are now made too.

## The output head on the slower machine

In a measured run the head was on the slower of two large machines, which cost a simulated 13%. The guess was a fault in the cost model or the search, and it was wrong. On 32 fleets,
a random walk through 8 to 15 chains from the planner's choice found at most 4.9% more in `simulate-chain`, 0.3% in the median, and 0.1% on that run's fleet.
The fleets had 12 layers on six machines, 24 on machines of 2 to 32 threads, and 96 on twenty unequal machines or on the studio.

The likely cause is that both machines were of one hardware class and got its mean speed, which made the head's position a tie; that run's status was not kept. A speed now keeps
a part of its difference from the mean: half at an error of 10%, and a seventeenth at 40%.

The same 436 chains showed three faults in the predictions. Regret is the simulated speed of a fleet's best chain over that of the chain with the best prediction.

| Cumulative change | RMS error | Errors over 20% | Worst regret | The same on 435 further chains |
| --- | --- | --- | --- | --- |
| None | 12.1% | 57 | 9.6% | |
| Half of a later chunk's transfer overlaps with the stages, and hops share the chain's queue | 11.9% | 52 | 9.6% | 11.0%, 46, 22.9% |
| Rows of a mixture of experts queue for their share of a batch. Before, any number of them shared one read of the head | 8.3% | 5 | 9.6% | 9.2%, 8, 22.9% |
| **A stage's prompt queue counts all sessions.** With only the others, a small stage could exceed its capacity by a fifth | 7.7% | 5 | 9.6% | 9.2%, 7, 6.2% |

The further chains are from 30 new fleets and two old ones, and prompted the last change. On 44 chains with links of 7 to 1,000 Mbit/s the first change cut the RMS error from 19.7 to 9.7%,
and the worst regret from 17 to 6%. Hiding five sixths gave 8.0%, but preferred a port at 100 Mbit/s in a case that the simulation calls a tie.

The second change has a price: balanced six-machine chains are now predicted up to 10% too slow, and the studio 19%. Applying it only near saturation gave back two points, and
tripled the errors over 20%. A later six-machine fleet was predicted at 4.03 tokens/s, and measured 4.34 and 4.11.
