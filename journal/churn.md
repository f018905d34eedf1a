# One failure after another

## Problem

With a power loss every 10 s, 100 nodes kept 74% of their slots. The leader's log of a run with 150 nodes, a profile and a reading of the code gave these causes.

| Cause | Change |
| --- | --- |
| A repair gave up slots to end the outage a few seconds sooner. The restoration then came 30 s and 133 s later, and rebuilt the chain again | While another chain serves, a repair keeps all slots, and so does a replica's standby |
| One thread ran all planner jobs, so a repair could wait behind a search for missing standbys | Pool reports have their own thread |
| Any broken chain discarded the only candidate improvement, which needs 150 s | Each chain has its own candidate |
| Any repair aborted every pending change of the cluster | It does so only if its chain is part of that change, or it needs those nodes |
| A drain, restoration or improvement was discarded before its commit if any chain's condition changed | A change of one chain needs only that chain unchanged, its nodes free, and the slots that it adds still missing |

## Measurements

One run each of `--phases mass-death,few-power-losses`, with 25 nodes on each core, in the debug profile on a busy machine. The changes were not measured apart.

| | Before: 150 nodes | After: 125 nodes | Target |
| --- | --- | --- | --- |
| All slots after a tenth die with the leader | 41.4 s | 17.9 s | 25 s |
| Failed requests | 0 | 0 | 0 |
| Slots that served during nine power losses, with 15 chains | 87.2% | 93.5% | 97% with 84 chains |
| p95 first token; without faults | 23.9 s; 0.5 s | **27.5 s**; 1.0 s | twice |
| p99 of a stream's longest gap | 26.8 s | **40.3 s** | 15 s |
| A stage that is stopped for 90% of the time | | **not replaced in 90 s** | replaced |
| Memory beyond the budget: the leader; any other node | | 18.6 MB; 27.6 MB | 30 MB |

The second run's 793 answers were exact; the first run was cut off before its comparison. A repair served about 3 s after its commit. The same outages
would cost 1.2% of 84 chains, and [1,000 nodes](thousand-nodes.md) lost 1.3 to 3.1%. The leader returns its free heap after each pool report; its earlier excess at 200 nodes was neither reproduced nor traced.

The simulator replaces a slow machine while other chains fail every 11 s. On processes, a stage is judged only when it computes for 20 ms in 2 s, and routers avoid a slow chain,
so it probably got too little work.

## The cores were full

During the losses the nodes used 90% of the cores, and compute threads run at a low priority. Only a tenth of the samples were in compute threads, and a sixth in the page store's.
The largest single item was the encoding of the state, which every node wrote whole at every commit. Both the state and the rate of commits grow with the cluster.

- Beyond 32 members, a node without a vote now postpones the write of a commit that changes only other nodes' placement.
- The state's checksum is computed from the tables' hashes, and only changed tables are hashed again.
- A plan that only lists standbys recorded eight chains, and now records one.
- A replica's stage followed the pages of other chains' former stages. It now follows only those of related chains.
- A follower polled its source twice a second, and now waits for a change.

The same 125 nodes, with all five changes, after an idle phase instead of the mass death. All 1,166 answers were exact, and none failed.

| | Before | After |
| --- | --- | --- |
| Slots that served | 93.5% | 95.5% |
| p95 first token; without faults | 27.5 s; 1.0 s | 0.91 s; 0.32 s, which is still above twice |
| p99 of a stream's longest gap | 40.3 s | 8.3 s |
| Requests of the phase | 609 | 1,027 |
| Control traffic of the median node for each plan | 16.8 kB | 9.6 kB |
| Memory beyond the budget: the leader; any other node | 18.6 MB; 27.6 MB | 17.0 MB; 16.6 MB |

The cores were still 91% full, and the slow stage was again not replaced. From 20 s after the formation, an idle spare sent 2.8 kB/s and a stage 4.2, each with 0.45% of a core.
That is well above the documented figures. Gossip, probes and copies of shards had not ended yet, and the old release was not run beside it.

## What breaks first at 5,000 nodes

This is extrapolation, in the order in which I expect trouble.

1. **Every commit reaches every node.** A plan cost the median node 10 kB at 125 nodes and 19 kB at 1,000, and each loss makes two plans. The penalties are one row, and a removed row resends its table's keys,
   so that grows with the cluster too. With five times the losses the leader commits without pause, once a second, and each node rebuilds its whole view each time. Chains need partitions with their own logs.
2. **Standbys.** A repair takes a spare on which about 14 standbys lay, and all are searched again. One report would take longer than the interval between losses. Replicas could do without standbys.
3. **One decision at a time.** A repair waits for the decision before it. At 1,000 nodes most take under 40 ms, but the search for a better whole plan takes 0.5 s, and it grows with the pool.
4. **Memory,** at 7 kB for each member, exceeds the fixed overhead from about 4,000 nodes. [scale.md](scale.md) has gossip's limits.
