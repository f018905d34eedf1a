# Simulating the control plane

## Problem

Real processes manage a few faults a minute, and cannot replay a failure. The races that lose a plan need far more tries.

## Design

An event queue runs the shipped gossip core, control node and planner. Workers, disks, discovery and the network are
models. Nothing in the product exists only for the simulator: defects are planted from outside, by a disk that lies about
syncing, a profile with no cache, or workers that report too early. Each is caught within the first 100 seeds.

Consensus also runs alone, under a scheduler that can delay any message for any time (`consensus/tests.rs`). A seed costs
about 2 ms there, against about 0.3 s for a whole cluster in the development profile.

## What it found

| Run | Result |
| --- | --- |
| First 6,000 seeds | No failure |
| First 100,000 seeds | About a dozen failures. Those we read were the simulator's own faults, below |
| 100,000 seeds with more replans | No failure, in 2.4 core-hours |
| 100,000 seeds with up to 18 nodes, slow transfers and the invariant below | No failure, in 12 minutes on 56 cores |
| 100,000 new seeds that must also regain all slots | No failure, in 8 minutes on 80 cores |

- A `recover` committed a removal that had only been accepted, and the simulated operator never rejoined that machine.
- A sole voter with an old disk that was also *full* could not store what it had learned, restarted during a partition and
  forked. That is the documented limit of a sole voter, which the fault generator was meant to stay within.

A scripted scenario found one real bug: after `recover`, repairs still waited 120 s for the machines just declared lost.

**A clean run proves less than it seems.** We counted what the first version exercised: 1.9 plans per seed, because faults
piled up and the cluster spent most of its time with no quorum. Repairing faults at a random rate and giving some spares
every layer raised that to 2.6 plans, 4.2 terms, 4.4 voter changes and 0.8 old disks per seed, over 68 simulated seconds.
Those seeds all ended with a single chain. A second workload with many short sessions brought 3.0 plans per seed, and
replica chains in one seed of ten.

It still missed a deadlock that real processes hit. A broken chain's repair was pending, so the planner gave one of its nodes
to another chain. The repair was then aborted, the broken chain came back, and the two competed for that node's memory for
good. The simulated fleets were too small for several chains, and their transfers too quick for a second fault to land on a
pending chain. With fleets of up to 18, slow transfers and a new invariant (chains that are to remain share no node), one
seed in 3,000 reproduced it. A superseded chain now gains its nodes' new owners as successors.

The other bugs that mattered came from elsewhere too. Reasoning found the forgotten acknowledgement ([consensus.md](consensus.md)).
Real processes found the needless repair and the collapse under overload ([plan-lifecycle.md](plan-lifecycle.md)), since a
simulated node has unlimited CPU.
