# Link probing

## The problem

The planner needs each hop's rate within 20%, from 20 Mbit/s to 10 Gbit/s. All pairs of 1,000 nodes are 499,500
measurements, and even one of a second for each node would fill a shared uplink.

None of the tools that we read measures bandwidth between its nodes: exo ranks interfaces by name, prima.cpp sets the cost
to zero, and Parallax and mesh-llm use round trips only. From Petals we took measuring a handful of likely successors.
Vivaldi coordinates, as in Serf, predict no bandwidth.

## Options

| Option | Verdict |
| --- | --- |
| A UDP packet train | Not built. A few packets take microseconds at 10 Gbit/s, which needs kernel timestamps, and they pass inside a shaper's burst |
| `TCP_INFO` | Not built: Linux only |
| A fixed size over TCP | Too long on slow links or too short on fast ones. The 64 KiB check reads a 10 Gbit/s link as 10-16 and a 1 Gbit/s link as 1.0-1.3, so it serves only to detect a collapse |
| TCP until the rate stops growing, timed by the receiver | Chosen. 80 kB at 20 Mbit/s, 1.5 MB at 1 Gbit/s, 14 MB at 10 Gbit/s. The first run gave 0.93-0.98 of the shaped rate for access links and 0.83-1.00 for hops |

The stopping rule began as that of BBR's start-up. Slices last at least a round trip, so the gaps of slow start do not count.

## What went wrong

- **"Busy" counted as a failure.** A peer takes one measurement at a time. On six separate machines with 1-3 ms between them
  everyone chose the same two peers, each refusal doubled the backoff, and one node had no estimate after 45 s. A refusal is
  now retried within about 100 ms. We found this by reading the code, and did not repeat that run.
- **The lower quartile of few samples is their minimum,** so one probe spoiled by a busy CPU stayed for minutes. It is now never
  the lowest of several, and small clusters take a second sample after 3 s.
- **Every desktop eventually probed a workstation,** to learn whether 1 Gbit/s was its limit or its peer's. With the rest of the
  probes that cost 6-8 kB/s for each of 300 idle nodes. A first correction, which repeated a probe after any faster
  transfer, made it 17 kB/s, because CPU noise then triggered it. In a large cluster a node now repeats once at most, and
  only if the whole fastest class is four times faster than what it saw.
- **The rest was not ours.** Spares fell to 2 kB/s and stages stayed at 7-13. A breakdown by service showed the planner
  measuring the hops of a trial every 10 s. With 16 times that interval for plans of over eight chains, stages fell to 1.4.
- **A mean within the idle budget hid the nodes above it.** At 1,000 nodes the mean was under 1 kB/s, and the busiest node without a probe
  sent 0.83 kB/s. But 55 of the 60 that took part in one within 30 s exceeded 2 kB/s, with up to 27. No useful probe is small enough, so
  in a large cluster only a node that carries tokens starts checks, and there are no routine full probes. The price: a spare's estimate
  stays as first measured until it restarts or changes its interface, and only the hop measurements before its use correct it. In the next
  run four stages were still above the limit. Three had sent one full transfer, which suggests the leader's hop measurements; we did not confirm that.
- **A probe sends more than it times.** By the time the receiver stops it, the sender has filled the bottleneck's queue: the
  mean was 2.8 MB. A cap of 1.5 MiB in large clusters made it 1.5 MB, and the busiest uplink of 300 nodes 7.6% full where it
  had been 10.0-12.1%. The price is that such clusters cannot tell 2.5 from 10 Gbit/s.
- **That cap left too little margin at 1,000 nodes.** In three runs of each, the busiest uplink was 7.2-9.6% full with 1.5 MiB and
  5.1-5.6% with 768 KiB. A node's CPU time until the first plan fell from 0.43-0.50 s to 0.35-0.40 s. Of 780 wired links,
  660-667 were within a factor of 2 before (two runs) and 616-656 after; the rest probably met a core that 31 nodes share.
- **One good run proved nothing.** A later run read 0.47 of a 300 Mbit/s hop. We guessed at a single disturbed transfer, and
  repeated any hop that read an eighth below its access links. Four runs then had only 23 of 32 hops within 20%, some at 0.43.
  The low results were from a fast sender to a slower link, where the rate dips for a few slices, probably around a loss or
  while both ends share a core, and a dip also satisfies "stopped growing". Now the last three slices must agree within 15%
  too. Seven runs had 54 of 56 within 20%, the lowest at 0.75.
- **Two samples were too few at 10 Gbit/s,** where each end needs a whole core. Twelve more runs had 95 of 96 hops within 20% and
  one at 0.67. A hop that reads low now gets up to five samples within 200 ms.
- **A workstation reported round trips of 8 to 20 ms** in 4 of 6 starts of the studio. Its first probe had been against a laptop,
  so pings to laptops counted as pings to equals, and stayed after its rate was corrected. They are now dropped then; none of the
  next nine starts showed it. One lost ping also made a cable look 1.6% lossy, and is now ignored.
- **One ping history for all interfaces** gave a cable the round trip of the Wi-Fi beside it.

## A wired machine with a laptop's rate

In one start of the studio in eight, on an 8-core machine, a desktop reported 18 Mbit/s and the first plan took a laptop. The probes of 56 further
starts were logged. None ended that way, so the chain of events in that start is not known. The logs and the code showed four ways to get there:

| Finding | Evidence | Change |
| --- | --- | --- |
| A first probe against laptops was published at once, and corrected a tick later. The leader plans 2 s after the last node has published | With the laptops started first, 30 of 144 wired nodes had a first estimate below 300 Mbit/s, typically for 1.5 to 3 s. With the wired ones first, 2 of 192 | The repeat against a faster peer precedes publication, and ticks are short for 15 s |
| A peer that was chosen but stayed busy counted as a peer that had not been the limit | A workstation's probe failed after 4 s, and its second peer gave 46 Mbit/s | Only peers that answered count |
| A laptop whose published rate was twice the result counted likewise, although its rate swings tenfold | Code, and a unit test | Only a wired peer makes an estimate final |
| Wired nodes that have all probed only laptops cannot tell each other from laptops | Code | A ping below 1 ms names a peer to try |

Two scripted cases throttled the laptops while a desktop probed them. The old code passed both, probably because a later machine's probe or the leader's exploratory
hops reached the desktop, so neither case was kept. After the change, 44 starts had no laptop and no wired link below 300 Mbit/s. That shows no regression, but cannot show
a gain. The same logs led to a second cause of laptops in a first plan, which did reproduce: see [cost-model.md](cost-model.md#laptops-for-a-small-gain).

## Whether probes delay tokens

One run had a p99 gap 5.2% above that of its gaps away from any probe. Long gaps come in bursts, around prompts, so any set of periods can catch one by chance. The case now
also shifts the same periods by 1 to 20 s. On busy cores it gave a ratio of 1.039, and the shifted ones 0.926 to 1.193. So the measure cannot resolve 5%, and shows no effect.
Stopping all probes on a link that carries tokens was rejected: full ones already wait, and the checks of 64 KiB are what notices a collapsed link.

## Not done

Real traffic does not refresh the estimates. A decode frame is too small to show a rate, and a shard transfer is limited by
disks and by other transfers.
