# The gap of a takeover

## Problem

With [standby chains](standby-chains.md) no stream failed, but the studio at 1/1000 had gaps of 20 to 38 s. The goal is 8 s plus the reading from local disks. The last section has the current figures.

## Profile

Six answers of 450 tokens, and a power loss 80 s after the first plan serves unless noted. All 14 nodes, the link emulation and the clients share the named cores of a heavily loaded host.
Each row is one run, and adds one change to the row above. No stream failed, and all checked answers equalled the reference.

| Change | Loss | Cores | Committed, serving | Tokens computed after the loss | Gaps |
| --- | --- | --- | --- | --- | --- |
| None | Desktop | 1 | 15, 17 s | | 20 to 23 s |
| | Workstation | 1 | 15, 16 s | | 20 to 23 s |
| No wait for incomplete copies | Desktop | 1 | 5.0, 9.3 s | 246 | 12 to 15 s |
| | Workstation | 1 | 5.2, 9.5 s | 262 | 13 to 19 s |
| | The leader, a workstation | 1 | 5.3, 11.4 s | 271 | 16 to 23 s |
| | The first stage, a laptop, three times | 1 | 5.2, 5.7 s | About 290 each | 7.4 to 10.7 s |
| Segments are copied | Workstation, after 130 s | 1 | 5.2, 9.3 s | 157 | 15 to 18 s |
| | The same with all copies | 1 | 4.5, 5.9 s | 283 | 11 to 16 s |
| One listing for all streams | The same | 4 | 5.2, 6.3 s | 313 | 8.6 to 18 s |
| Longer timeouts for the pages | The same | 1 | 5.3, 8.4 s | 188 | 15 to 23 s |
| The tunnel for lossy paths | Workstation | 3 | 4.5, 4.9 s | 164 | 8.1 to 10.0 s |
| | Workstation, under a profiler | 2 | 5.5, 7.0 s | 30 | 10.8 to 12.7 s |
| | Workstation | 1 | serving at 10.4 s | 300 | Over 30 s |

The token counts include about 55 for each request that started afterwards. In the last run, the core was saturated before the fault: streams had a fifth of their usual tokens.
So one core measures the emulation more than the takeover, and the gains of the single changes are within its noise. The desktop, the leader and the lids were not timed again.

- **The wait.** A standby that lacked one shard waited 10 s before its transfer. A pending repair is cancelled if the old chain recovers, so waiting saved only bandwidth. It now starts at once while streams wait.
- **The unfinished page.** Each stream computed up to 63 tokens again, which took 3 to 10 s through eight lossy hops. A stage whose range changed could not read even its own segments.
  Wired backups now mirror segments, and a stage assembles them by layer from any node, which leaves 0 to 7 tokens. That sends each decoded row to a wired backup twice.
  Laptops beside wired machines do not copy them, since their share of 5% did not even keep up with the pages.
- **Timeouts.** A restore gave up after 2 s, on the assumption that computing is faster. A new chain has not timed its prefill, and over Wi-Fi it was far slower. A moved stream now gets 8 s.
- **The lost node as a source.** Gossip still lists it, and its link ranks first. Sources that have answered now come first.

A ready standby with four slots would often have served 3 s sooner than the six-slot one that was chosen. It was not preferred, since two streams would then wait for whole answers.

Of the remaining 8 to 10 s, 4.5 are the links' silence timeout and 0.4 the commit and load. Restores took 1 to 4.5 s even on stages with local pages, in steps of about 1 s that were not explained.
A profile of those seconds had 30% idle time, and 43% in the nodes' network threads.

## Draining chains

A draining chain is no input of the planner, so its streams failed when it lost a stage. A repair of its own would rarely fit beside its successor. Instead a standby of the streams' plan replaces the successor, whose
streams can use it too, and the change is planned again. The first version waited 10 s, because the idle successor was judged to be in no hurry. If the successor has not activated, the draining chain simply becomes active again.

## Retries

A retry drafts from the output that its router or first stage recorded. That failed in two cases: a request stayed open for 9 s after its node lost power, and one node was often both.
Open outputs are now visible, and a router copies them each second to the first stages of its own standbys. `retry-after-node-loss` regained 2.41 s of text in 0.18 s.

## What standbys cost

In three runs, the studio's nodes had received 0.75 to 0.88 GB of shards after 80 s, for a model of 0.42 GB of which they needed 0.30 GB to serve. Before the tunnel, the laptops' copies took 160 to 270 s.
In one minute of six answers, before segments were copied, all nodes wrote 183 to 196 MB of pages, a fifth of it on laptops. The effect on decoding speed, and a takeover at real size, were not measured.

## Scripted cases

One run each, on two to four cores of that host.

| Case | Result |
| --- | --- |
| `pause-command` | Memory free after 0.13 s; longest wait 2.6 s |
| `change-under-answers` | Longest wait 1.4 s, first tokens included |
| `large-packet-loss-during-copies` | Longest wait 15.5 s |
| `loss-during-drain` | Longest wait 2.1 s, with as many answers as the standby has slots |
| `wireless-stages-leave` | 7.3 s, with one stream |
| `repeated-lids` | [Failed](bugs/wireless-takeover-too-slow.md) |
| `soak` | [Failed](bugs/soak-memory-growth.md) |

## Removing the waits

| Wait | Change |
| --- | --- |
| A stream's last page is stored nowhere, and each stage asked every source for it in turn, the lost node too. Those were probably the steps of 1 s | 1. Sources are asked at once, and not if they are suspected or wholly copied |
| Laptops lacked recent pages and all segments: a round trip for each file, at 5% of the link | 1. Batches, at a quarter of the link |
| A stage dialed the next again after up to 0.5 s, with five round trips | 2. Its request stays open until that stage starts |
| 4.5 s of silence | 3. 2.2 s while gossip suspects the peer, in clusters of up to 32. A freeze of 3 s can now cause a cheap takeover |
| The standby with all slots lacked shards | 4. Its nodes fetch them at full rate from the suspicion on |

Longest gaps, one run each. The first column is a release build, and the others are development builds. No stream failed.

| | Before | 1 | And 2 | And 3 | And 4 |
| --- | --- | --- | --- | --- | --- |
| `repeated-lids`, four cores | | 10.0 s | 9.5, 9.6 s | 8.5 s | 6.5 s |
| Studio: workstation, desktop, leader | 10.3 s | 8.2, 7.2, 9.4 s | | 7.8, 5.8, 7.2 s | |

The studio's nodes shared one core in the first two runs, by mistake, and four in the last. Its three losses follow each other in one cluster.

`large-packet-loss-during-copies` then failed with 25 s. The tunnel had probably hidden that fault from page reads, which now stalled for the restore's 8 s. Leaving out sources behind a failed path gave 22.6 s,
and ending reads that had already begun gave 17.2 s. Other longest waits: `pause-command` 1.1 s, `change-under-answers` 1.0 s, `standby-after-cut-off` 4.7 s, `wireless-stages-leave` 5.2 s.
`placement noise` had no replan, and none of 276 requests failed.

### At real size

Two layers of the studio's model on two nodes with two cores each, a spare, and two contexts of 30,000 tokens. The loss was noticed after 2.7 s, the standby was committed after 4.9 s, and it served after 18.2 s, having read
5.35 GB from a cold disk. **[The streams did not continue](bugs/real-size-standby-lacks-pages.md).** With eight experts and 5,000 tokens, their gap was 6.0 s, of which 3.2 s were the load.

The spare stored 10.7 GB of shards, and needs 4 kB a token for each layer. During the prefills, the stages' page threads took 0.3% of their CPU time.
Decoding gave 20.4, 23.6 and 25.1 tokens/s with the spare stopped, alternating with 21.6, 24.3 and 24.5 while it copied.

## With experts on disk

Three nodes with two threads each on eight idle cores, `synthetic:studio,layers=2` in shard files that no kernel cache held, and 40 chats. A kill makes the spare read 5.35 GB.
Other programs used the same disk, which gave 1.0 and 1.5 GB/s in two plain reads. Each column is one run, in seconds. No stream failed, and a gap without a fault was 0.4 to 0.8 s.

| | Last stage | Last stage, the leader | First stage, the leader | caa3220e: last stage, twice; first stage, the leader |
| --- | --- | --- | --- | --- |
| Detection and plan | 0.7 | 1.4 | 1.6 | About 1.0; 1.5; 1.5 |
| Load of the pinned weights, mostly 1 GB of head or embedding | 1.7 | 2.1 | 2.4 | All weights: 12.6; 19.5; 22 |
| Restore of the KV | 0.2 | 0.2 | 0.3 | |
| First pass, which waits for the experts | 3.7 | 3.3 | 4.6 | |
| **Longest gap** | **6.3** | **7.0** | **8.9** | **15.0; 21.8; 25.0** |
| Rows computed for 40 streams | 92 | 126 | 70 | 82; 65; 74 |

The goal of 5 s more than a usual gap was missed by 0.8 to 3.3 s. The rows of 40 streams use over 90% of a layer's experts, so the last stream waits for nearly the whole shard: 3.6 to 5.4 s on this disk, after the plan.
Only a second disk shortens that, and a single lost layer cannot be shared. Recomputation does not matter here, since the copies were under a second late.

Every standby was ready at all readings under load, in both builds. From 10 s after the kill on, each 10 s had 90 to 107% of the new mean rate, and 82 to 107% of the earlier one.
The first eight answers of each of the three runs equalled the reference.

### On separate machines

Twenty virtual machines with 8 cores, budgets of 15 GB and links of about 2 Gbit/s held `synthetic:studio,layers=40` in shard files, two copies of each, without groups. The nodes that had generated the shards had left.
Under 40 chats, a middle stage was killed. Two survivors took one layer each, with 2.9 GB of experts on disk. This is one run, and its answers were not compared with the reference.

| Phase | Seconds |
| --- | --- |
| Detection and plan | 0.7 |
| Load, until the activation | 2.6 |
| Restore of the KV | 0.7 |
| First token's trip, which reads the experts | 3.6 for the median stream, 5.1 for the last |
| **Longest gap** | **9.1, against 1.0 without a fault** |

No stream failed, and no row was computed twice. The rate was 60 tokens/s before, and 53 to 59 in each 10 s from the second on. Every standby was ready at all 79 readings under load.
The chain was back in memory 6 s after the plan for the returned machine.

In a second run, the first stage was killed. The longest gap was 7.8 s, and the rate fell from 60 tokens/s to between 38 and 46, with 5.3 GB on disk.
Ten seconds after that takeover, the planner committed a chain with half as many bytes on disk. Its reason says that the pool has more memory, although no machine had arrived.
The [return to memory then failed](bugs/return-to-memory-exceeds-disk.md), so the leader was not killed on these machines, and neither was a group's member. All 80 answers of the two runs equal the reference.

The standbys took about 12 minutes to become ready at first, and 8 after that return, in an idle cluster. [Their copies are slow](bugs/standby-copies-are-slow.md).
