# Runs from 14 to 10,000 nodes

How costs grow with the cluster, which is the evidence for [the estimates at 10,000 nodes](scale.md). [The manual](../docs/scale.md) has the commands.

## Costs

One run of each on 32-core AMD EPYC VMs: 14 and 100 nodes on eight of its cores and 300 on all, at commit `44b419a`, and 1,000 at
`7556bad`, on another VM. Times count from the last node's start, and include the observer's polling. Idle figures cover 30 s, beginning 20 s
after all chains serve. They are means over the nodes unless stated; traffic is as the kernel counts it, sent or received, whichever is more.

| Nodes | 14 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| All started within | 0.1 s | 0.9 s | 2.7 s | 9.1 s |
| Every node knows every member | 1.0 s | 4.5 s | 7.5 s | 9.1 s |
| First chain serves | 9.5 s | 9.6 s | 9.7 s | 18.1 s |
| All chains serve | 9.5 s | 9.6 s | 10.2 s | 20.2 s |
| Chains; stages; spare nodes | 1; 11; 3 | 8; 82; 18 | 25; 250; 50 | 84; 828; 172 |
| CPU time of a node until then | 0.76 s | 0.25 s | 0.33 s | 0.43 s |
| One-way probes until then | 123 | 426 | 1,024 | 5,013 |
| Busiest 10 s of any uplink until then, all traffic | 4.6% | 6.5% | 6.9% | 5.6% |
| The same for a Wi-Fi cell | 1.1% | 2.9% | 3.2% | 3.9% |
| Wired links up to 1 Gbit/s measured within a factor of 2 | 100% | 79% | 82% | 82% |
| Gossip sent by a node until then | 76 kB | 120 kB | 228 kB | 824 kB |
| Models that the source sent; that all nodes sent | 0.9; 1.0 | 2.0; 8.6 | 2.1; 27.1 | 2.2; 91.4 |
| Multicast packets a second, forming; idle | 0.5; 0.2 | 1.6; 0.2 | 2.3; 0.2 | 3.4; 0.2 |
| Idle spare: kB/s; share of a core; memory | 5.9; 0.18%; 3 MB | 0.38; 0.09%; 3 MB | 0.37; 0.08%; 5 MB | 0.39; 0.13%; 10 MB |
| Idle stage: the same, with up to 10 MB of budget | 127; 0.27%; 12 MB | 5.0; 0.14%; 12 MB | 0.68; 0.14%; 14 MB | 0.82; 0.20%; 19 MB |
| The highest of any idle node but the leader | 381; 0.47%; 13 MB | 54; 0.20%; 13 MB | 0.84; 0.20%; 17 MB | 27; 0.27%; 24 MB |
| Most threads; descriptors of a spare and of a stage | 5; 15, 18 | 5; 15, 18 | 5; 15, 18 | 5; 17, 20 |
| Idle leader: kB/s; share of a core; memory | 369; 1.1%; 15 MB | 7.1; 1.6%; 19 MB | 18; 2.8%; 24 MB | 56; 8.4%; 48 MB |
| Requests completed in 20 s of load, with none failed | 1,111 | 2,477 | 6,479 | 10,991 |
| Follow-up turns that reached their cached prefix | 96.7% | 96.6% | 95.5% | 98.5% |

All output equalled the reference. Memory is anonymous resident memory, and grows by about 7 kB for each member. The second VM has two more
descriptors at 200 nodes too.

Idle traffic above 1 kB/s is bandwidth probes, except on the leader. Up to 32 members, every node keeps its link measured, and with up to
eight chains the leader also keeps their hops measured. Beyond that, an idle cluster probes only for the leader, which measures
the hops of a plan on trial or in doubt, and once more within a node's first ten minutes if much faster peers have appeared. **At 1,000 nodes,
four idle stages exceeded 2 kB/s,** each in a probe of up to 768 KiB. The highest node without a probe sent 0.84 kB/s.

## Status

The `interfaces` phase gives the median of 21 calls, and the size of the response.

| Nodes | 14 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| `/metrics` | 0.4 ms, 6 kB | 0.7 ms, 6 kB | 1.5 ms, 6 kB | 3.0 ms, 6 kB |
| `/cluster/status` | 0.4 ms, 14 kB | 0.9 ms, 92 kB | 2.8 ms, 274 kB | 6.4 ms, 909 kB |
| `layerpool status` | 4.4 ms, 4 kB | 4.5 ms, 2 kB | 13 ms, 1 kB | 19 ms, 2 kB |
| `layerpool status --all` | 3.6 ms, 4 kB | 5.9 ms, 20 kB | 13 ms, 60 kB | 28 ms, 195 kB |
| `layerpool status --json` | 4.2 ms, 19 kB | 6.2 ms, 131 kB | 16 ms, 391 kB | 40 ms, 1,294 kB |

At 1,000 nodes the dashboard lists its machines 0.2 to 0.6 s after navigation (seven loads, on a VM whose host was busy, before commit `e6f1798`), and
then keeps Chromium's main thread 1.4% busy. The command needs `npm ci` and `chromium`:

```sh
target/release/testbed up --fleet fleets/campus.toml --model synthetic:micro --model-size 65MB --extra-budget 1.4MB \
    --sessions 500 --context 512 -- node tests/clients/time_dashboard.js
```

## Separate machines

These ran on virtual machines of one core each, whose speeds differ and whose network is a user-space tunnel that takes
CPU time. Nodes have `--listen`, `--no-discovery` and the join code, and keep their data in a tmpfs. They were not repeated on
later commits, which changed the failure detector, idle heartbeats, probes and the planner.

**1,000 processes on 50 machines, with an MTU of 1,500.** One machine creates the cluster, and starts 19 nodes instead of 20:

```sh
layerpool up --new --model synthetic:micro --sessions 500 --context 512 --memory 10066666 --threads 1 --no-discovery --listen IP:7181
python3 crates/testbed/start_nodes.py --binary layerpool --work-directory DIR --address IP --join CODE --memory 10066666 \
    --nodes 20 --members 1000 --sessions 500 --start-time UNIX_SECONDS
testbed record 127.0.0.1:9000 --model synthetic:micro --sessions 500 --context 512 --users 10 --duration 20 --think-time 1 --logprobs
```

In three runs of commit `d862343`, every node knew every member 11-15 s after the last start, the first chain served after
37-42 s, and all after 39-48 s. The load ran on two of them: no request failed, and all output was exact. Two of the runs lack
the results of the creator's machine.

**Goodput from 1 to 12 chains** of `synthetic:tiny`, with `--context 512 --memory 185MB` and four users for each chain, at the
tunnel's own MTU. Twelve separate clusters of three machines alternate with one cluster of 43 machines, six of them spares.
Goodput is the sum over all users of the tokens/s that `testbed record --duration 25 --logprobs` reports. All output was exact.
The runs preceded commit `e6f1798`, which recorded them.

| Run | 1 | 2 | 3 |
| --- | --- | --- | --- |
| One chain, mean of twelve clusters | 61.8 | 60.2 | 59.6 |
| Twelve chains in one cluster | 631 | 662 | 627 |
| Share of linear | 85% | 92% | 88% |

## Beyond 1,000 nodes

```sh
SIMULATED_NODES=10000 cargo test --release -p layerpool-membership --test simulation -- --ignored --nocapture
```

This simulates gossip alone, with 1% loss and no limit on CPU or bandwidth. Nodes start within 10 s. One seed of each, at commit
`755093e`; 10,000 nodes take 17 GB and 45 minutes.

| Nodes | 100 | 1,000 | 3,000 | 10,000 |
| --- | --- | --- | --- | --- |
| Every node knows every member | 1.6 s | 5.7 s | 7.6 s | 10.1 s |
| Sent by a node until then | 75 kB | 287 kB | 806 kB | 2,800 kB |
| Idle, for each node | 303 B/s | 305 B/s | 305 B/s | 305 B/s |
| One changed fact reaches all, and costs each node | 1.3 s, 2.0 kB | 0.2 s, 1.9 kB | 0.2 s, 2.1 kB | 0.2 s, 2.2 kB |
| One death is known to all | 8.2 s | 9.7 s | 9.6 s | 10.3 s |
| A tenth of the nodes die, and all know it | 9.0 s | 15.8 s | 19.6 s | 36.8 s |
| Complete again after 5% were cut off for 30 s | 2.9 s | 4.2 s | 5.2 s | 7.1 s |

A node that misses the rumors checks a death itself, so the last of 1,000 sometimes learns of one after 14 s.

[placement.md](../docs/placement.md) times the planner at 1,000 and 10,000 nodes. [The journal](scale.md) estimates what
would break first.

## Why a later run looked slower

One run of `b71f342` formed in 25 s instead of 20, served half the requests, and recovered in 48 and 50 s instead of 29 and 22.
The two runs were on different machines. Alternating on one idle 32-core VM, with seeds 1 to 3 and all output exact:

| 1,000 nodes | `4ac58ba` | `d6d67c1` |
| --- | --- | --- |
| All chains serve | 26.0, 27.1, 30.1 s | 29.8, 30.5, 27.6 s |
| Requests in 20 s | 9,405, 9,469, 8,519 | 3,456, 4,045, 3,455 |
| All slots after 100 deaths | 33.2, 37.8 s | 40.2, 41.6 s |
| All slots after a switch is cut off | 18.8, 23.4 s | 53.0, 55.0 s |

Forming differs mostly between machines. After the cut, the leader's log shows two groups of repairs 30 s apart, which matches the
[35 s wait](wait-or-replace.md) of chains with running answers. It is the price of streams that outlast an outage. The 5 s more after 100 deaths were not traced.

The load is limited by CPU: 31 nodes share a core, and a request is about 60 new prompt tokens and nine output tokens of a 4 MB model.
125 nodes on four cores reproduce it (one run each, on a busy machine). A token waited 78 ms instead of 29 ms for compute threads to get their cores.

| 125 nodes, at about `415f78d` | Requests |
| --- | --- |
| `4ac58ba` | 1,713 |
| Unchanged | 771, 804 |
| Page copies start no spinning | 782 |
| Spinning stops when a thread gets under two thirds of its core | 783 |
| No spinning between tokens | 894 |
| The same, and no page is written | 1,231 |

The first guess was spinning, whose share of the profile had doubled; it only filled idle time. The largest cause is stored pages, whose threads take 11 ms
for each request, over seven stages and their backups. The engine was also slower on this model: 0.63 ms for a token instead of 0.43, and 4 to 19% more
for a prompt. Users no longer share cached system prompts, which was not measured by itself. None of this was changed, since a real-size request takes
minutes of computation.

At `af1be67`, which also awaits an exited stage for 35 s, 100 deaths took 74.8 s in one run. That is more than the added wait explains, and was not traced.

## Sustained power losses

`--phases few-power-losses` ran once, with 100 nodes and 200 users on four cores of a busy machine, on a development build shortly after `cabafdf`. [Later runs](thousand-nodes.md) had 1,000 nodes.

| Nine losses in 90 s | |
| --- | --- |
| Requests to live gateways that failed or were refused | 0 of 184; all answers were exact |
| Slots that served, on average | 73.7% |
| p95 first token; without faults | 1.23 s; 0.74 s |
| A stream's longest gap | at most 7.9 s |

Each loss takes one of only eight chains, so the share of slots says little about 1,000 nodes. A loss pulls the cables and then kills the process, so peers get no reset.
Unsynced writes survive, since the nodes have no disk images; the fault campaigns cover their loss.
