# Power losses and a mass death at 1,000 nodes

## Problem

[Sustained failures](churn.md) had run on at most 200 nodes. The first run of `testbed scale --phases idle,few-power-losses,mass-death` with 1,000 lost no request, but missed four targets.
A temporary build then logged each planner job's time, each entry's tables and each changed field of a gossip record.

One run each, in the release profile, on 32 cores and then on 30 of an otherwise idle VM. The traced runs were ended before the comparison with the reference; all 11,496 answers of the first equalled it.

| | Before | With the first five changes below | The same, with the data on a tmpfs | Target |
| --- | --- | --- | --- | --- |
| Idle spare; stage; leader, in kB/s | 2.71; 3.12; 49 | 0.42; 1.16; 47 | | 0.38; 1.19; 84 |
| Their percentage of a core | 0.41; 0.47; 9.3 | 0.26; 0.31; 8.2 | | 0.12; 0.17; 10.2 |
| Failed or refused during nine power losses | 0 of 7,497 | 0 of 7,689 | 0 of 7,397 | 0 |
| Slots that served | 97.0% | 96.9% | 98.7% | 97% |
| p95 first token; without faults | 1.50; 0.62 s | 1.45; 0.50 s | 1.29; 0.43 s | twice |
| p99 of a stream's longest gap | 7.5 s | 6.8 s | 7.2 s | 15 s |
| All slots after 100 die with the leader | 50.6 s | 28.5 s | 23.2 s | 25 s |
| Control traffic of the median node: each plan; a second | 61; 1.5 kB | 19; 1.3 kB | 17; 1.8 kB | |

The first figure of the mass death counts from the last exit, and the others from the signals. The test had waited for each exit before the next kill, which took 16 s on 480 overloaded nodes.
A tmpfs syncs for free, so its column is a bound for machines with their own disks, and checks no durability.

## Causes

| Cause | Change | Its own effect |
| --- | --- | --- |
| A node announced its holdings after nearly every shard, and every announcement reaches every member. The spares' copies lasted into the idle phase | Beyond 32 members, additions wait for the end of their fetch | 10.4 announcements for each stage of a first load, and then 1.0. Idle gossip fell from 2.05 to 0.22 kB/s |
| Repairs chose spares that had died too, waited 4 s for their budget check, and chose them again after 5 s | The leader pings every node without a recent report while a chain is not linked | One spare had been chosen four times, and then none twice |
| Each decision searched every broken chain with the full budget | The chains share one budget | 20 ms of CPU time for each chain, and then 6 |
| Standbys avoid wireless spares, so the only wired one got those of all chains | At most 24 for each spare | That spare had 407 descriptors at 480 nodes and 163 at 180, and then 43 |
| Each slow hop stored up to 1,024 inferred pairs, in every context of every decision | An index by node | Not measured apart. The idle leader had 33.4 MB, and then 27.5 |
| Half of all entries changed only statuses, by the code mostly `min_stream_epoch`, and each pool report caused up to three more | From 256 nodes, both are batched | Not run with 1,000 nodes |
| A replaced standby went to the least used spare, which had to copy its shards: 25 announcements for each loss, and a terabyte at real size | Spares that hold the layers come first | Not measured |
| Each commit made every stage scan all chains once for each listing and layer | Once for each layer | It was up to 3.6% of the samples outside compute threads, and grew with the listings |
| The allocator kept the buffers of the source's 512 connections: 48 MB beyond its budget | It returns them after a burst | Not run with 1,000 nodes, and smaller clusters rarely show it |

I first blamed the planner for repairs that took 25 s and more. Its decisions mostly took 6 to 40 ms of CPU time. The entries were up to 6 s apart, since the voters synced on the disk on which 1,000 nodes
synced their pages, at an I/O pressure of 77%. A repair needs four commits. On the tmpfs the same repairs served 9 to 16 s after the loss.

The first token's median doubles during the losses too, although a loss concerns one chain of 84. Thirty-three nodes share a core, compute threads have the lowest priority, and every commit
and announcement is work for all nodes at the same moment.

## With all changes

One run each on six cores, while compilers and other tests filled the machine. No request failed, and all answers were exact.

| Nodes | Slots | p95 first token; without faults | p99 gap | Control traffic for each plan | A tenth die |
| --- | --- | --- | --- | --- | --- |
| 180, before | 95.5% | 1.90; 0.15 s | 9.1 s | 11.6 kB | |
| 180 | 95.1% | 2.65; 0.67 s | 11.2 s | 7.3 kB | |
| 260 | 91.3% | 33.2; 1.79 s | 35.9 s | 11.1 kB | 19.2 s |

So the changes show no gain in latency at this size. With 43 nodes on each core, 199 requests shared 130 slots after the second loss. The slower calm phase was not traced; `--phases load` with 100 nodes completed 901 requests against 962 before.

Idle costs remain above those of 574afca. At 180 nodes, one run each at different times, a spare sends 0.44 kB/s against 0.34, and takes 0.24% of a core against 0.19; a stage takes 0.29% against 0.26.
In both releases, a plan on trial makes a few stages send 30 kB/s of probes.

## The size of a plan

At 480 nodes, the entry of the first plan had 21 kB of chains, 21 kB of standbys, 4 kB of statuses and 3 kB of history: 130 bytes for each stage. At 1,000 nodes a repair's entry has 2 to 3 kB, and the
removal of the old chain 7 kB, mostly the keys of the remaining rows. The median node receives 450 kB until all chains serve; the largest entries are the nodes' reasons for status. `/cluster/plans/N` expands every standby, to 2.2 MB of JSON.

## The slow machine

| Finding | Outcome |
| --- | --- |
| The stage that is stopped for 9 ms of every 10 showed 3 to 32% of its planned speed. The others showed 5 to 53% (p10 to p90), because they share cores, and a step of the 4 MB model fits between two stops | No rule can tell them apart, so `testbed scale` still reports it as not replaced |
| With `synthetic:tiny` on 12 chains it showed 20%, was named, and was still there after 330 s and 33 losses | A defect |

Routers give a slow chain one request in 1,000 of its steps. The leader's evidence shrank between those, and a repair of that chain erased it. It now stays while other nodes work, and through a repair.
With that, on six chains, the stage was replaced after 155 s and 16 losses. That run spared the stage's own chain, because in the run before it a repair had removed the stage by chance.

## With all changes

The manual's figures are from one run of 3734aaf on 32 idle cores and one disk, in which all 10,290 requests equalled the reference. The mass death took longer than in the run above, and the idle
traffic was higher. The leader exceeded its budget by 35 MB, against a limit of 30. None of the three is traced.
