# Repairs and second copies

## Problem

While a repair transfers shards nothing serves, and a full-scale layer takes 35 s at 1 Gbit/s and 15 minutes over poor
Wi-Fi. A fresh search would move most of the model.

## One search, four sets of offers

A repair reuses the ordinary search and changes only what each node offers.

- **Filling:** each surviving stage offers exactly its layers. Spares, and the memory that survivors have left, offer the
  lost layers, so a node may get a second range. It never moves more than was lost.
- **Shifting:** each survivor offers one range with free cuts, and moved bytes carry a surcharge. It fits where the
  buffers of a second range do not.
- Each of the two is also run **confined to the shards on disk.**

All four are tried for each slot count, from the old one down.

## What each step changed

Predictions of `layerpool plan --model synthetic:studio --fleet fleets/studio.toml` for the loss of each of the four
desktops, with the second copies in place:

| Rule | Slots | Transfer time |
| --- | --- | --- |
| A surcharge for moved bytes only | 6, 6, 6, 6 | 76, 73, 58, 58 min, to laptops |
| + the outage counts when repairs are compared | 3, 4, 6, 6 | 35 s, 70 s, 58 min, 58 min |
| + download time counts inside the dynamic program | 4, 4, 5, 4 | 0, 0, 140 s, 70 s |
| + the confined attempts | 5, 5, 5, 5 | 0, 0, 0, 0 |

The wrong guess was that a surcharge would make the search find the copies. A transfer-free repair needs one particular
order of nodes, and the local search rarely reached it. Confined to the disk, it becomes a feasibility question, which is
decided exactly.

The missing slot returns through a *restoration*, which loads while the repair serves. It first waits a quarter of its
transfer time, because the lost node may come back with its shards.

## Found on running clusters

- A node that lowered its budget got a five-slot chain and then a six-slot one, although its chain was still serving and a
  transfer would have cost nothing. A drain now takes the most slots that fit.
- A repair reassigned 51 layers for 25 lost ones. It transferred little, since the machine with the model's file took half of
  them, but everything reassigned must also be loaded. The limit of 1.25 now applies to reassigned bytes too.

## Where second copies go

Counting any second holder would let a laptop's copy of the model satisfy the rule, and the laptops leave every evening.
So only nodes at least half as well connected as the chain's slowest member count. The copies are those that the repair
for each member would use, including the layers that it would shift between survivors.

Laptops get third copies, for a loss that the wired machines cannot absorb; see below.

## Fewer slots only for a shorter outage

Once lost slots were always restored, a simulated `dense` repair chose five wired slots over six with a laptop, and the restoration
moved layers again a second later. A repair that needs a transfer now gives up slots only if that ends the outage two minutes sooner.

## The loss of a workstation

`testbed failover --model moe.gguf --core-divisor 2 --node workstation-1 --period 30` gave no token within 150 s. The wired machines cannot hold the weights alone, so 12 to 24 layers
must reach laptops. The repair chose five slots, with one layer on each of three or four small laptops. A shard travels over one TCP connection, and with 2% loss and a round trip of
30 ms such a laptop needed about 170 s for 44 MB, which is 2 Mbit/s. The planner assumed the probed rate.

| Option | Result |
| --- | --- |
| Least transfer first, slots later | Built and removed. In simulation the transfer took 43 s for three to six slots, 35 s for two and 52 s for one, because the weights and not the cache fill the laptops. It also moved layers twice after the loss of a desktop |
| Allow a repair that reassigns more than 1.25 times the lost bytes, if it transfers no more than that and scores 1.5 times higher | Kept. For `dense` in simulation, 9 stages at 0.36 of the former speed instead of 17 at 0.14. By itself the real run still took three small laptops, and had no token within 210 s |
| + a wireless download is limited to `1.22 / sqrt(loss)` packets per round trip and connection, with at least 1% loss; 120 s of outage instead of 600 are worth half the speed | Kept. Three slots on large laptops, and a token after 103 s (one run, whose first plan already had a laptop). The two changes were not measured apart |
| Several connections for one shard, or BBR | Not built. The first changes the store's resumable files; the second is seldom available to a user's process, and real Wi-Fi hides most loss from TCP |
| **Copy the laptops' layers ahead** | Kept. A token after 20 s, of which 10 are the grace period. The copies took 806 s at a fifth of the links' rates |

The earlier estimate of 240 GB for these copies assumed a separate set for each workstation. Choosing the copies again as if they had arrived lets both losses share one set: 20 layers instead of 31 in
simulation, and 85 GB at full scale. It also made the assignment stable.

With that repair in place, the restoration added small laptops for one more slot, which the model predicts to halve the total speed. [lost-slots.md](lost-slots.md#the-exception-for-wi-fi) has that change.
