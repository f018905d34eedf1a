# Plan lifecycle: acting on failures quickly without replanning needlessly

## Problem

With the layers already on a spare's disk, service must resume within detection + load time + 2 s. But a node that only
restarts, or a cluster that boots over a minute, must keep its plan: a needless repair can move 30 GB.

Each figure below switches off one mechanism in the simulator (`crates/control/src/simulation`, where a load takes 0.3 s
and workers act every 0.1 s), unless it says "real processes".

## Who declares a node lost

| Kill to serving, 14 nodes, 200 seeds | Victim is not the leader: median (max) | Victim is the leader |
| --- | --- | --- |
| Gossip declares the death | 5.4 s (5.4) | 7.6 s (8.6) |
| The previous stage reports it, and the leader pings for 0.5 s | 1.2 s (1.2) | 1.7 s (2.5) |

Gossip must be slow, because its verdict is cluster-wide and has to survive busy CPUs. The leader's verdict can be hasty
because it needs two witnesses: a stage that only the leader cannot reach is left alone while the other stages see
heartbeats pass through it. Voters are the wired machines, which are also the stages, so the leader is a likely victim.
That is why the election timeout is 0.6 to 1 s. 
The worst case was 0.2 s over the target of load + 2 s, and came from split votes, each of which costs a second timeout.

| Kill of a leader that is a stage, to serving; 300 seeds each with 3, 5 and 14 nodes | Runs above 2.3 s | Worst |
| --- | --- | --- |
| Plain pre-vote | 4 | 2.5 s |
| A voter that grants a pre-vote postpones its own campaign by 0.1 s | 1 | 2.4 s |
| And of two simultaneous pre-votes, only that of the lower id continues | 0 | 2.3 s or less |

On real processes (`testbed cases leader-takeover`) a new chain answered 1.73 to 2.11 s after the kill in eight runs, and 1.04 to
1.19 s when another stage died. Beside two other clusters on the same four cores one run took 3.00 s: the plan was committed after
1.4 s as usual, and loading took 1.5 s instead of 0.4. The case's limit of 3 s leaves out the load time, so it needs cores of its own.

Two ideas were dropped without a trial. A new leader could count its predecessor as silent at once, but it has no reports yet, so
one witness would suffice to break a chain. Fixed election slots by rank would split votes for ever on disks that sync slowly.

On real processes (`testbed cases spare-takeover`) the new plan was committed 0.64 s after the kill, and a request was
answered after 2.07 s and 1.59 s in two runs.

The ping also tells a dead node from a dead hop. If the node answers and the hop stays down for 3 s, the planner gets a
failed hop and keeps the node.

## Waiting

| Mechanism | Scenario, 50 seeds | Without | With |
| --- | --- | --- | --- |
| Settle period of 2 s | Six Wi-Fi machines and then four wired ones start 1 s apart | 2 plans, 24 shards moved | 1 plan, 14 shards; serving starts at least 8 s later |
| Settle period of 2 s | Ten wired machines start 1 s apart | 1 plan, 11 shards | The same; at least 5 s later |
| Grace period after a cold start | Eight machines with backup copies boot 3 s apart | The plan changed in 41 seeds | In none |

The second row is a pure loss. We keep the period because the first row is the studio.

**Wrong guess:** that a repair with no transfer is free and may always start at once. On real processes
(`testbed cases quick-restart`), a restart of 3 s in a pool with no spare gave a repair to 3 of 6 slots, from backup copies,
and a second plan to restore them. A repair that loses slots now waits like one that transfers. The cost is 10 s without
service when the machine is really gone.

**Wrong guess:** that noting an abort in the plan's recorded reason is harmless. The fault checker saw one epoch with two
contents. Records are now immutable, and aborts go to the log.

## Large clusters

- The planner runs on another thread, and its proposal is discarded if the chains changed meanwhile. It may take a second,
  which is longer than the election timeout.
- Reports, pings, offers and heartbeats are datagrams, so the leader holds no connection per node. A committed state spreads
  down a tree of fan-out 16, with gossip and report replies as the fallback.
- Every node checks and stores every entry, so the leader pauses 0.5 ms per member after each. This was set by estimate, and
  its gain was not measured.

These runs use real processes on one machine with 8 cores (`testbed scale --nodes N`).

| Nodes | Change | First chain serves after the last start |
| --- | --- | --- |
| 300 | None | 35.6, 28.8 and 33.2 s |
| 300 | The leader keeps its place while a plan is prepared, one node in 20 may be late, and hops get 6 s instead of 8 | 20.1 and 22.5 s. A cheaper TLS handshake landed between the runs, so the gains are not separated |
| 1,000 | The same | No plan in five minutes |
| 1,000 | Timeouts and retries grow with the cluster; the view is not rebuilt for every gossip change | A plan was committed, but no chain served in five minutes |
| 600 | The same | 57.7 s |

In the first run the voter choice displaced the leader twice, and each
successor began the settle period again. At 1,000 nodes each process has 0.8% of a core. With fixed timeouts, 436 nodes
missed the offer's 1 s, and the leader was then lost. The load average stayed above 1,000, and a profile put about a quarter
of the program's own time into rebuilding maps of all nodes. Longer timeouts do not make 8 cores enough for 1,000 nodes.

At 600 nodes the idle leader used 5.5% of a core and sent 34 kB/s. After 60 deaths that included the leader, all slots
served again in 29.6 s. A single repair took 14.3 s, of which 10 s is the grace
period for a transfer.

The leader's memory was 91 MB at 1,000 nodes, above the documented overhead. Planner jobs ran on whichever blocking thread
was free. With one planner thread, a leader of 400 nodes has 5 threads and 44 to 46 MB (two runs). Before, it had 13 threads
and 63 MB in one run, and 9 threads and 26 MB in another, so the gain is uncertain. It was not measured again at 1,000.

Backup copies used to be reassigned at every survey, from noisy link estimates. They now move only when the chains or the
present nodes change, and not in the first 120 s after a cold start.

## Timeouts that were right only at 1/100 scale

Reading every timeout with the 420 GB model in mind found two that no test at 1/100 scale could reach. Neither failure was reproduced on processes.

| Timeout | At full scale | Now |
| --- | --- | --- |
| A drain ended after 300 s | That is 170 tokens at the predicted 0.56 tokens/s, so any replan would have failed most running answers | The time in which the new chain produces 1,000 tokens for each session, from 5 minutes to an hour. At most 10 minutes if the new chain needs the memory: at first, one long answer could block everyone for the hour |
| A chain had stalled after 120 s without a changed report | Load progress counts whole shards. Four of 4.4 GB take about three minutes from a hard disk, so that machine would have been penalized at every load | Longer by the time that four layers take at 50 MB/s |

The drain uses the new chain's speed because the old one may be leaving for being slow, and new requests may be waiting for its memory. Progress in bytes
would have mended the load, but not the equally silent sync of a download, check of a resumed one, or confirmation before an eviction.
