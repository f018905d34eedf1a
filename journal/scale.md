# 1,000 nodes, and what would break at 10,000

## How the first runs went

100 and 300 nodes formed, served exactly and recovered from every failure on their first run. What failed was cost: 1,000
nodes on 8 cores never formed. That overloaded machine was the most useful instrument, since it showed feedback loops that 32
cores would have hidden. [gossip.md](gossip.md), [transport.md](transport.md) and [link-probing.md](link-probing.md) have the
causes. Single runs of 300 nodes on 8 cores:

| After | First chain | Probes | Gossip for each node | Idle spare; stage |
| --- | --- | --- | --- | --- |
| The first version | 23.4 s | 1,297 | 1,101 kB | 6.5; 8.5 kB/s |
| Retrying busy peers, more early repeats, tighter budgets | 27.7 s | 1,443 | 1,352 kB | 17.2; 17.9 kB/s |
| X25519, fewer link updates and repeats, slower rumors in a burst | 16.1 s | 890 | 396 kB | 2.2; 10.2 kB/s |
| Rarer hop measurements, capped probes, and the planner's changes meanwhile | 25.0 s | 1,644 | 421 kB | 0.4; 1.4 kB/s |

The last row is slower to serve and has more probes. In a run of 400 nodes about 1,300 hops were measured for a plan with
322: each batch of results changes the proposal, which then has new unmeasured hops, until the leader's timeout ends that.
Keeping the proposal's nodes once their hops are measured should save several seconds. It was not tried.

Goodput on separate machines was first measured with budgets that needed all 48 machines for 12 chains. The planner keeps 15%
as spares, so it made six chains of eight sessions on 32 machines, and delivered 526 tokens/s against 731 for twelve
independent clusters on all 48. That compared different machine counts, so the run was repeated with spares to keep,
and gave 671 against 684. That 98% was one run: three later ones gave 85-92%, and we did not look for the rest.

## Chains of ten

The campus fleet first had workstations of 100 GB and old desktops of 28 GB. The planner then formed 125 chains of four
sessions on four to seven nodes, because it takes the most chains that leave 15% of the nodes spare. Smaller budgets for all
cannot change that: KV is most of a stage, so fewer chains need almost the same memory, and the plan then stops fitting.
With budgets closer together, 100 and 125 chains both need more than 850 nodes, and it forms 84 of six sessions on about 825.

## Formation on 50 machines

1,000 processes on 50 one-core machines took 86 s to serve, against 24 s on one machine with fewer cores. Our guess was the
tunnel's cost for each packet of a probe. CPU time and packet counts, sampled on every machine, showed otherwise: 49 machines
were 55-65% idle, and the creator's was saturated for 30 s. Without discovery every joiner has only that address, and it
opened another connection each second while the first was still waiting. The creator spent its time on handshakes whose
dialers had already timed out. One run each, at the tunnel's own MTU, on different sets of machines:

| | Every node knows every member | First chain | All chains | Failed first contacts that were logged |
| --- | --- | --- | --- | --- |
| Before | 29.3 s | 52.9 s | 55.9 s | over 2,000 |
| One attempt at a time for each address, and the dial-back below | 10.5 s | 32.0 s | 37.5 s | none |

The logs of the first run also named dozens of nodes as blocked by a firewall. A peer that had not yet heard of a node had no
address to dial it back at, and its failure counted. It now does not answer, and the node asks again.

With an MTU of 1,500 on one set of machines, the old release knew all members after 76 s and served all chains after 104 s (one
run). These two changes, the smaller probes of [link-probing.md](link-probing.md) and the read buffers below gave 11-15 s and 39-48 s.

## The leader's 91 MB were not the leader's

We blamed the planner twice: first its threads, then its table of inferred bottlenecks. But `layerpool plan` needs 15 MB for
1,000 machines, and the successor of a killed leader needed 30 MB. On separate machines another node led, with under 26 MB,
while the creator grew from 10 to 48 MB within 6 s and had 845 descriptors open. It is the model's source, every stage
asks it first, and each waiting connection held a 32 KiB read buffer, which the allocator kept. On one machine the creator
usually leads as well. The buffer now exists only while it holds unread bytes, which took that node from 70 to 45 MB.

Not done: the stages still all ask the source first, which saturates a one-core source for about 8 s.

## Two late findings

- **A rate limit read the cluster's size too early.** Repeated speed measurements wait in proportion to the member count, but a node
  read it 0.4 s after joining, when it knew about 48 members. Idle gossip at 1,000 nodes rose from 0.25 to 2.35 kB/s. The count is now
  read again after each wait, and the wait is three times as long. The next run had 0.31 kB/s.
- **Starved cores are worse than missing ones.** On 19 cores of a busy machine, compilers took about 90% of two cores, which 105 nodes
  were pinned to. Live nodes were reported dead, the gossip about them filled all other cores, and the first chain served after 107 s.
  Without those two cores it served after 34 s.

## Status at 1,000 nodes

No interface was slow: the slowest, the dashboard, drew its machines in about 0.13 s. The gap was that `layerpool status`
printed 197 kB in over 2,000 lines, so the summary and any dead machine left the terminal. It now omits what is healthy.

## At 10,000 nodes

Gossip holds in simulation: 10,000 nodes form in 10.1 s, and idle traffic stays at 305 B/s. The first thing that visibly degrades there is a
mass failure. Everyone knows of 1,000 deaths after 37 s, against 16 s for 100 of 1,000, because a queue of 32 rumors cannot carry them and
each node then checks the deaths itself, 96 at a time. It was 57 s with 32 checks at a time and no extra probes; these changed together.
A real LAN would add an ARP broadcast for each check, which neither the simulator nor the testbed, with its static neighbor tables, shows.

The simulator has no CPU or bandwidth limit, and the figures below extrapolate those of [docs/scale.md](../docs/scale.md) linearly. In
the order in which we expect trouble on real machines:

1. **Every change reaches every node.** An update costs each member 2.2 kB, so one a second in the whole cluster uses the idle
   budget. If 1% of the nodes restart each minute, with a suspicion, a death and three new records each, that is 18 kB/s.
   Holdings would have to leave gossip, and deaths be told only to those who need them.
2. **Memory.** At 7 kB for each member, an idle node needs 70 MB, and the leader several hundred.
3. **The leader's reports.** Every node reports every 3 s: 580 kB/s and 70% of a core.
4. **Time to the first plan.** First probes are spread over 16 ms for each member, which is 160 s, so the plan would rest on
   priors. A search takes several seconds.
5. **The whole-cluster status** is built for each request, and a dashboard polls it.

Simulating 10,000 nodes takes 17 GB, since each holds the whole list.
