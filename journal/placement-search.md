# The search for subset, order and cuts

## Problem

A plan picks some of the nodes, orders them and cuts the layers between them. With 14 nodes there are 2 x 10^11 orders of
subsets before any cut; with 1,000 nodes the planner has one second.

## What other tools do

From reading their sources; none was run.

| Tool | Method | Taken | Rejected |
| --- | --- | --- | --- |
| exo | Lists every cycle of the peer graph, then shares layers by free memory | Prefer nodes that have the shards | Cycles: 18 billion at 14 nodes. Memory says nothing about speed |
| mesh-llm | Tries every subset; an exact program cuts one fixed order to minimize the slowest stage | Exact cuts for a fixed order; true layer sizes | Subsets. The slowest stage is the wrong objective for one session |
| prima.cpp | An integer program for one token's latency, with the communication term at zero | Measured compute; dropping nodes that hurt | A solver dependency, and free links |
| Petals | Each server takes the worst-served span, and moves only below 75% of the optimum | A margin before any move | Local decisions: a chain here is committed as a whole |
| Parallax | Many short pipelines, then water-filling by FLOPS from a table of chip names | Replicas | Speeds from names |
| Helix | Maximum flow and a commercial solver, minutes for 24 machines | | Too slow by orders of magnitude |

## The method

The [cost model](cost-model.md) was chosen so that, at a fixed arrival rate, the cycle is a sum of terms that each depend
on one stage or one hop. One dynamic program over (position in an order, layer) then finds the best cuts *and the best
subset*, because it may skip a node. The rate comes from the best chain so far, and repeating the program converges,
in at most eight rounds. Only the order is heuristic: three seeds, then relocations, swaps, reversals and rotations.

## Against exhaustive search

The twin in `crates/planner/src/exhaustive.rs` is a program over (first node, subset, last node, layer), itself checked
against plain enumeration. Fleets have 2 to 8 nodes, 12 to 96 layers, equal or unequal layer sizes, up to three switches,
asymmetric links and, in one fleet of five, failed connections. Each row adds to the one above.

| Search | Seeds | Feasible fleets | Over 2% | Worst |
| --- | --- | --- | --- | --- |
| Seed orders only | from 0 | 780 | 277 | no plan found on 3 |
| + local search | from 0 | 780 | 3 | 11.9% |
| + a second pass with the first stage fixed, and 6 restarts | from 0 | 780 | 1 | 6.3% |
| + up to 400 shuffles to find those restarts | from 0 | 780 | 0 | 0.7% |
| The same on new fleets | from 100,000 | 1,025 | 6 | 79% |
| + every sampled feasible order is evaluated | from 100,000 | 1,025 | 1 | 4.1% |
| + orders enumerated without repetition | from 100,000 | 1,025 | 0 | 0.1% |
| The same on new fleets | from 300,000 | 1,039 | 1 | no plan found |
| + the surcharge of a failed hop raised from 10^4 to 10^9 | from 500,000 (new) | 1,039 | 0 | 0.6% |
| The two-class cost model | from 700,000 (new) | 1,043 | 0 | 1.3% |
| The same, with a fitted read rate | from 900,000 (new) | 1,001 | 1 | 12.5% |
| The cost model without fitted rates | from 900,000 and 1,000,000 (new) | 4,054 | 4 | 12.7% |
| + no limit on feasible samples; an inferred bottleneck keeps only its own delay | the same | 4,054 | 0 | 1.1% |
| The same on new fleets | from 2,000,000 | 2,063 | 1 | 2.6% |
| + steps are charged by the cuts that tight memory allows | from 900,000, 2,001,000 and 3,000,000 (new) | 4,106 | 0 | 0.9% |

What went wrong on the way:

- **The return hop.** It depends on the first and the last stage, which the program does not know together. A stand-in
  for it lost up to 12% on tiny fleets. Fixing the first stage makes it exact, and the moves supply every first stage.
- **A clean result on the tuning fleets meant little.** New seeds showed six misses at once. A miss that was
  examined had tight memory: few orders hold the model, and no single move leads from one to another.
  Infeasible orders are rejected without running the program, so sampling thousands is cheap.
- **An overloaded server could cost more than a failed hop,** so the only working chain lost to an impossible one.
- **The budget was not what limited the search.** The fleet that was 12.5% short needed all eight nodes, and sampling stopped at 1,200 feasible orders
  after 11 ms. The one at 2.6% ran out of a budget that charged every order the steps of a fleet with free memory. The mean search went from 31 to about 95 ms.
  Without the limit, `plan` on the 14 machines of the studio took 1.6 s instead of 0.6, so it remains wherever the budget cannot cover all orders.
- **Three misses of 2.3 to 2.9% appeared only with hops measured on demand.** A slow hop between two switches was extended to other pairs with its whole round
  trip, which included the Wi-Fi of one of its ends. Those pairs then looked too slow to be measured.
- **Measuring on demand** stopped searching when the hops confirmed 97% of the prediction, which allowed gaps of 2.3%.
  It is now 99% for one chain.

## Hops that nobody measured

The search assumes the slower of two access links, and the leader measures the hops of the winner. A thin uplink between
two switches makes every crossing pair look fine until it is tried. So a slow measurement is extended to all pairs whose
ends are joined to its ends by fast measured hops.

## Replicas

For each of about 14 chain counts, nodes are ranked once and each chain takes the shortest run that holds it. Only the
winning count is refined. The largest count has four slots a chain: smaller replicas are predicted faster, but the model
does not see that they fragment the prefix cache. That limit is a judgment and was not measured.

## Load time belongs in the objective

At full scale the fastest plan for the studio used four laptops: 0.70 against 0.61 tokens/s, but 76 minutes of loading
instead of 5, on machines that leave at night. Speed is now divided by `1 + transfer time / 4 h`. With 8 h a small
change of the cost model tipped the choice back to the laptops. The comparison with exhaustive search puts the model on every disk, so that speed
alone counts.
