# Chains for many sessions on large fleets

## Problem

For 12 workstations and 60 sessions, the planner predicted 0.84 tokens/s for one chain, which simulated 0.42, while two chains gave 0.59. For 1,000 machines it waited 9,114 s for laptops that added 1%.

## Batches shrink as a chain grows

The model gave every stage batches of half the sessions. But a loaded chain spreads its sessions over its stages. For a mixture of experts that mattered twice, since the time of a batch was linearized up to that size,
and small batches share almost no experts. A chain's batches now have a factor times the sessions of a stage, and at least three rows, which leaves up to seven sessions unchanged.

Predicted over simulated tokens/s, on equal stages with a context of 4,096 and one seed. The scheduler's batches also improved between the columns, by up to 16%.

| Model and machines | Stages | Sessions | Before | Factor 1.3 | Simulated then |
| --- | --- | --- | --- | --- | --- |
| `studio`, workstations | 3 | 15 | 0.96 | 0.94 | 0.658 |
| | 6 | 30 | 1.10 | 0.95 | 0.630 |
| | 12 | 60 | 1.39 | 0.96 | 0.619 |
| | 24 | 60 | 1.45 | 0.88 | 1.006 |
| | 12 | 24 | 1.12 | 0.88 | 1.191 |
| | 4 | 60 | 1.31 | 1.01 | 0.278 |
| | 12 | 120 | 1.54 | 1.00 | 0.366 |
| `studio`, desktops | 10 | 12; 40 | 0.93; 1.20 | 0.87; 0.90 | 0.410; 0.188 |
| | 20 | 40; 80 | 1.21; 1.43 | 0.87; 0.91 | 0.298; 0.184 |
| `dense` | 1 | 16 | 1.28 | 1.26 | 0.494 |
| | 4 | 16; 48 | 0.97; 1.03 | 0.91; 1.03 | 2.11; 0.819 |
| | 12 | 16; 48 | 0.97; 1.02 | 0.91; 0.91 | 3.82; 2.21 |

The factor was then raised to 1.5, to center the errors. The search within one chain still assumes six stages, since no stage's cost may depend on the others.

## The number of chains

Each count was judged by its shortest chains, before any spare was added, and the first chains then took all spares. Now one chain of each count is refined with its even part of the spares, and stands for the others.

Simulated tokens/s without groups. The alternatives are 1 to 12 equal chains on 85% of the machines, or one chain on up to 48.

| Fleet | Sessions | The planner's chains | The best alternative | The worst |
| --- | --- | --- | --- | --- |
| 12 workstations | 60 | 1 of 12: 0.619 | The same | 3 of 3: 0.521 |
| 24 | 60 | 3 of 7: 0.956 | 1 of 24: 1.006 | 6 of 3: 0.858 |
| 48 | 24 | 4 of 10 or 11: 2.22 | 4 of 10: 2.17 | 3 of 13: 2.11 |
| 48 desktops | 24 | 4 of 10 or 11: 0.564 | 1 of 48: 0.581 | 3 of 13: 0.547 |
| 100 | 12 | 3 of 18: 0.719 | 3 of 28: 0.756 | 1 of 48: 0.714 |
| 100 | 48 | 6 of 14 or 15: 0.571 | 4 of 21: 0.568 | 1 of 48: 0.391 |
| 30 small machines, `dense` | 48 | 2 of 13: 3.26 | 12 of 2: 3.27 | 1 of 30: 3.15 |

The optimum is flat. Our first rule preferred fewer chains on a tie, as in this table, and so chose two chains of 12 over 24 single machines for a predicted 4%, where one failure then stops half of the sessions.
A control-plane test caught that. Fewer chains now need 6%.

## Transfers and planning time

Only a single chain was compared with and without the slowest links, by [expected tokens](expected-tokens.md). Replicas now are too: 72 studios with 430 sessions load in under 600 s, on wired machines alone.

That triples the search, and groups add to it: 1,008 and 3,024 machines took 16 s of CPU time together. From 400 machines and 160 sessions on, the links and the slots of a chain are therefore chosen on an even sample, and only
that plan is built: 10 s. Both are development builds. A plan needs one probe for each machine that it uses.
