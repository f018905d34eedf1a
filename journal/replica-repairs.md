# Spares, pages and shards of replicas

## Problem

[The first run with real-size replicas](real-size-replicas.md) repaired slowly, computed moved conversations again, and ended its first load 120 s after the source had sent one copy.
Each machine's free disk space, sampled every 2 s, showed the causes. None of the changes below has run on separate machines.

## Prefetch on spares

The first guess was that replicas count as each other's copies, so that spares are given nothing. That was wrong. Standbys were listed, and four spares fetched for them throughout the run, at about 10 MB/s.
The other 38 counted as wireless, since their round trips took 2 ms and their rates were underestimated. A standby avoids wireless spares, so the four got all 72, and their disks hold four layers each. The search ignored what other standbys had put on a disk.

| Option | Outcome |
| --- | --- |
| Spares fetch every layer once, whatever the standbys | Not built. Running answers continue only on a listed standby, and only its nodes copy pages |
| Correct the link estimates | Not enough: a pool with four wired spares and many laptops has the same fault |
| **Count each spare's shards in the search** | Chosen (`spare_use.rs`) |

A wired spare takes further shards only up to 30 s of its link while wireless spares exist, and any spare only up to its disk. Stages with equal layers share one spare. A standby that does not fit is replaced once a spare has room.

In the planner's simulation of that fleet, with 0, 4 or 42 spares that look wired, each of the 72 losses is then repaired without a transfer, also after a repair has used a spare.
The spares fetch one model in all (107 GB), and at most 5.4 GB each. At the observed 10 MB/s that takes 7 to 9 minutes, since a background copy takes a fifth of the estimated rate, and the estimates were a third of the real one.

## Pages of another replica

No stage ever asked a replica's stage for a page: its sources were only the earlier holders of its own chain. The lost stage's pages had no copy either, since a spare follows only the layers that it was assigned.

| Option | Outcome |
| --- | --- |
| Replicas copy all pages to each other | Not built. Traffic and disk writes grow with the square of the replicas |
| A stage that misses a page asks every replica | Not built. Every new conversation misses, and there may be 250 chains |
| **The router names up to three chains** | Chosen. It knows the chain that a stream leaves, the one whose estimate holds the conversation, and the broken ones that rank first for it |

Each stage reads its own sections from those chains' stages and standbys. What none has is [replayed](replayed-rows.md). A lost stage without a backup costs its own layers and the earlier ones, since the retained rows stay on the former chain.
Routing counts such a token as a quarter of a computed one, which is a guess between a read and that replay. A queued follow-up may now leave for a chain with a free slot.

On loopback chains with different cuts, a moved stream and the follow-ups of a broken and of an overloaded chain find at least 630 of their 700 tokens, where they found none. All output equals the reference.

## The tail of a first load

- A node sent a shard only once it had all of it, and then to both other replicas at half the rate each. The last first copy ended at 305 s, and its second copies 30 to 100 s later.
- The source ran four uploads, and each recipient took at most about 150 MB/s. So the source sent between 270 and 670 MB/s, depending on its recipients.
- The slowest fetch was one machine with 25 MB/s, which no order helps.

A node now relays a shard of 16 MiB or more to one further node while it arrives, and a source runs eight such uploads. A follower looks for another sender every 10 s, so that a slow machine delays only itself.

`testbed up` loaded three replicas of `synthetic:moe,layers=12` (531 MB) on 43 nodes of 50 Mbit/s, from a source of 200 Mbit/s, which needs 21.2 s for one copy.
One model-run pair, side by side on a busy machine, in the debug profile. The relays and the eight uploads were not measured apart.

| | Before | After |
| --- | --- | --- |
| From the plan until all chains serve | 37.9 s (1.8 times the source's time) | 31.5 s (1.5) |
| Losses with a ready standby 101 s later, of 36, with seven spares that copy 1.25 MB/s | 14 | 24 |
| Cached tokens of three follow-ups, of about 397, sent 0.3 s after a stage of their chain was killed | 6 or 7 | About 365, all from peers |

## The source at 3,079 nodes

Every node asked the only announced holder for the manifest, the metadata and any small shard, and got a redirect only then. Beyond 32 members, eight nodes for each holder now ask it, and the others ask a parent in a tree that all compute from the plan.
A fetch gives up its parents after 5 s. The gain was not measured. Joins reach the same machine, and their share of its 2,963 descriptors is unknown.

## A mass death

| Cause | Measurement | Change |
| --- | --- | --- |
| The repairs committed only once their new standbys were found, on the thread that makes all decisions | 225 repairs among 3,000 nodes took 1.0 s to plan, and their standbys 11 to 14 s, on a busy machine | More than eight repairs commit without standbys, which a pool report adds |
| Standbys share spares, so many repairs need another spare and a transfer. An idle chain waited 10 s before any transfer | 85 of those 225 | Among several chains, a transfer below 2 s counts as loading |

With both changes, the control simulator serves all slots 2.9 s after a tenth of 121 machines die with the leader, and 6.4 s after a tenth of 301. It charges nothing for the planner's time, so it cannot show the first change.
**The 15 s at 1,000 nodes are not confirmed,** nor are the 97% under churn or the leader's memory: no idle cores were free for `testbed scale`.

## Open streams of one node

A node admitted 1,024 requests, and one caller 819. It now admits 2,560 and 2,048 from a budget of 10.6 GB on. Between 3.3 and 10.6 GB, the connections take up to 105 MB that grammars could use before.
A connection that a full table refused was closed over its unread request, which resets it. It now gets 429.

## Missing memory

The shortfall counted only machines with a measured speed, so it stayed at the whole model while they joined. It now counts the others' budgets too, and their arrival invalidates the cached result.
