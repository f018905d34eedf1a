# Replicas with real-size layers on 100 machines

## Question

Every run with many nodes has used a 4 MB model. With real-size layers, how long does a first load from one copy take beside the source link's time for that copy?
How close to the pooled roofline do several replicas come under uneven load, and what does churn cost? One machine has neither the memory nor the separate links to tell.

## Results at 3f598677

One model-run measurement on 114 shared VMs with two cores and a budget of 6.8 GB, and one source with eight cores and no layers. Round trips took 1 to 4 ms.
The model was `synthetic:studio,layers=24` (107 GB) for 64 sessions of 8,192 tokens. Only the source had `--model`, so the stages stored real shard files. The planner formed three chains of 24 machines, and left 42 spares.
The traffic was `testbed measure --scenarios real-chat --users 64`, with 96 timed requests, and 128 under churn. Each machine's counters were read every 2 s.

| Phase | Took, s | Limit, s, and how counted | Half; 90%; last machine, s | Computing | Sending; disk | Waiting, and for what | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First load | 300 for one chain, 366 for all | 228: the source sent one copy at 470 MB/s | Shards complete after 175; 262; 349 | | Receiving for 28% | 72%, for the source or a peer to have the shard | Not traced. The median fetch took 32 s, and the slowest 209 |
| 64 histories | 184 | 93: the stages' busy time, evenly divided | 138; 181; 184 | 51% | 45 Mbit/s; 0.2% | 49%, for chunks | Not traced. Half of the machines idled for the last 46 s |
| Chats | 103 (request-seconds / 64) | 33.6: the pooled roofline of the 72 stages, which is reading | Within 2 s | 60% | 24 Mbit/s; 0.8% | 40%, for the busiest stages | Three machines were 93 to 97% busy. Status named two at 38% of their planned speed |

| | Without faults | Five machines killed, 40 s apart, each back after 60 s |
| --- | --- | --- |
| Tokens/s per session; share of the roofline | 0.95; 32.5% | 0.49; 21.6% |
| Gap between tokens, median; p99, s | 0.81; 1.21 | 0.84; 1.62 |
| First token, median; p95, s | 9.6; 45 | 14; 274 |
| Uncached prompt tokens per output token | 4.4 | 9.7 |
| Failed requests | 0 | 0 |

- **The first load takes 1.3 times the source's time for one chain, and 1.6 for all,** where the aim is 1.5. The source sent 115 GB, and peers the other 205.
- **The rate is a third of the roofline,** where the aim is half. A token computes for 525 ms, queues for 263 and is on links for 69.
- **Most spares hold no shard.** [All standbys lay on four of them](replica-repairs.md), so status never showed a standby as ready, and a repair first fetched 4.4 GB. Four of the killed machines were stages. Their chains stood still for 24 to 110 s, and 74% of the slots served meanwhile.
- **Conversations did not continue from their pages on other replicas.** Only 683 prompt tokens came from peers, and recomputation doubled the prompt work.
- **Long prompts starved.** Two of 6,200 tokens waited for 470 and 520 s, where one alone takes 30.

30 of the 96 answers without faults, and 44 of the 128 with faults, were compared with the reference, and equal it. [The causes and fixes](replica-repairs.md) correct the guess about the spares.

## With groups as the default, at 1aed8977

The same load on 100 such machines was stopped after 474 s, when no chain served yet. The planner had put groups into all three replicas, with other shares in each.
Members fetch slices, which no other replica has, so the source had sent 255 GB. Replicas therefore no longer form groups if their transfer takes over two minutes.
That rule was checked with `plan` only. The fixes for spares, moved conversations and relayed shards have not run on separate machines.

## 3,079 nodes

The same machines then ran 27 nodes each, as [docs/scale.md](../docs/scale.md#separate-machines) describes, with 1,500 sessions of `synthetic:micro` and no requests.

| Event | Time, s |
| --- | --- |
| Every node knows every member, after the last start | 12 to 15 |
| The first chain serves; all 250 serve | 46; 54 |
| All slots serve again after 271 nodes die, with the leader | 65. Half of the slots serve after 25 |

Nothing broke. The first bottleneck is the source, which was also the leader: every stage asks it first, so it had 2,963 open descriptors and 336 MB resident, against 128 MB afterwards.
The second is the repair after many deaths, which took five plans. The idle leader used 30% of a core.
