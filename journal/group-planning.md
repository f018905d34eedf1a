# When the planner forms groups, and when it gives them up

## Problem

Forced groups made one chat up to 2.25 times as fast, and at full size on round trips of 2 ms [slower](groups-measured.md). The first cost model was 56% too high for groups of 4, since it knew no spread.
Users cannot choose sizes and shares, so the planner must, and a wrong choice must correct itself.

## The model

A group is one server in the [closed loop](cost-model.md), and a further choice in the dynamic program: hosts that are consecutive in an order may form one. Each of a layer's two exchanges costs:

| Part | Value | From |
| --- | --- | --- |
| Delay | Half of the worst pair's round trip, plus 0.3 ms | Probes; the pipeline's counters |
| Its tail | Half of the round trip's spread, times the expected maximum over the peers | Probes |
| The slowest member | 15% of a block, times that maximum over the members less one | 20 processes in groups of 4: 1.2 ms measured, 1.0 by the model |
| Transfer | 12.5 bits for each value and peer | The packing |

Only the hops of the ring are probed, one for each member. Their medians stand in for the other pairs, whose number grows with the square of the size.

## Against the simulation

`simulate-chain`, six chats of `real-chat`, two seeds of 24 requests, at 3f598677. Each cell is simulated tokens/s, and then predicted. The drafter is right 75% of the time.

| Fleet | Single machines | The planner's choice | One chat, decode |
| --- | --- | --- | --- |
| `studio` | 1.04; 0.91 | Four desktops, and two workstations: 1.12; 1.06 | 1.85 to 3.55 |
| The same with a drafter | 1.05; 1.04 | No group | 4.12 |
| `full-size`, round trips of 5 ms | 1.05; 0.99 | No group | 1.31 |
| The same with a drafter | 1.70; 1.66 | No group | 3.61 |
| Its machines on a LAN of 1 Gbit/s | 1.10; 1.03 | Five groups of 4: 1.87; 1.62 | 1.39 to 2.96 |
| The same with a drafter | 1.75; 1.68 | No group | 3.81 |
| 20 of one thread, 10 Gbit/s | 0.97; 0.91 | 8 and 12: 2.43; 2.16 | 1.24 to 8.39 |
| The same, faster, with round trips of 2 ms | 1.29; 1.17 | 8, 4 and 8: 2.60; 2.22 | 1.68 to 4.35 |
| `six-machines` | 4.71; 4.16 | No group | 7.38 |

The predictions are 1 to 15% too low. **The simulation is optimistic too:** on machines like the last but one, with a worse network, real groups of 4 gave 1.15 times the chain. So a prediction cannot be the last word.

After that day's changes to batches and drafts, forced groups with a drafter gave these figures, with one seed:

| With a drafter | Single machines | Groups | One chat, decode | Median first token, s |
| --- | --- | --- | --- | --- |
| `studio` | 1.15; 1.01 | 1.21; 1.05 | 4.0 to 5.8 | 18 to 8 |
| 21 of `full-size` on a LAN | 2.14; 1.66 | Of 4: 2.57; 1.87 | 4.0 to 6.8 | 12 to 14 |

The planner takes single machines in both, so its margins cost 5 and 17% there. We kept them, since real groups have fallen short of the simulation. Its predictions are now up to 27% below the simulation. We did not fit them again:
a real run at full size without a drafter gave 0.89 tokens/s, exactly as predicted.

## Against real processes

Eight one-thread nodes on eight cores of one machine, beside compilers on its other cores. `studio,layers=8,experts=16`, decode alone over 100 tokens, one run each. No answer was checked in these runs.

| Placement | One chat, tokens/s | Each of six | Predicted with prompts |
| --- | --- | --- | --- |
| A chain, whose last stage has the head | 7.1 | 3.4 | 5.9; 4.5 |
| Two groups of 4, likewise | 12.8 | 3.0 | 17.3; 9.3 |
| One group of 8 | 20.1 | 4.5 | 27.0; 12.6 |
| The planner's choice, which was that group | 18.2 | 2.9 | 26.2; 12.0 |

We expected large groups to lose by their many messages, and prepared a cost for each peer. An exchange among eight took 0.7 to 1.0 ms, and among four 0.8, so there is none.

**Six chats are predicted three to four times too fast here, and gain nothing reliable.** Each node measured 28 GB/s alone, and they share one bus. Exchanges do not show that, and uniformly slow members are no evidence
against groups, since the chain is slowed too. Only a joint measurement of the nodes on one machine would tell. We did not build it, because only tests run several nodes on one machine.

## Correcting a wrong choice

Members report the mean time of exchanges during which they had no other job. Beside other jobs, an exchange includes those jobs' blocks.

| Rule | First | Now | Why |
| --- | --- | --- | --- |
| Observations replace the prediction from | 2 times it | 1.25 | Exchanges can be 60% of a token, so 1.9 times would undo a gain of 1.5 unnoticed |
| Single machines replace groups for a gain of | 20% | 4% | A group at 0.85 of the chain stayed for good |
| Groups replace single machines for | 20% | 20% | The gap between the two prevents oscillation |
| An observation lasts | A day, until a restart | 30 days, on disk | Each new attempt moves the model twice, and offices switch machines off at night |

In the scenario tests, exchanges that are ten times as slow for a quarter of the time move nothing. For lasting times from 1 to 16 ms, the plan ends at 1.00 to 1.98 times the chain's predicted speed, after at most one change.
No run on real processes has dissolved a group yet.

## More machines

The shortlist has 16 hosts, or enough for one and a half copies, so 1,000 machines were no faster than 18. Worse, each later search offered 16 more, and could have grown the chain by one replan after another.
The search now doubles the offer while the chain takes three quarters of it and gains 10%, up to 64 machines. For six sessions on 200 equal machines that predicts 2.4 tokens/s instead of 1.3 on 18. That figure was not simulated.
