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

Not done: the laptops get no copies for the loss of a workstation, which the wired machines cannot absorb. That repair
takes 73 minutes at full scale. Copying ahead would put about 240 GB on the Wi-Fi channel.

## Fewer slots only for a shorter outage

Once lost slots were always restored, a simulated `dense` repair chose five wired slots over six with a laptop, and the restoration
moved layers again a second later. A repair that needs a transfer now gives up slots only if that ends the outage two minutes sooner.
