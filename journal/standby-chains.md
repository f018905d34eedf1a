# Standby chains

## Problem

The loss of any stage failed every stream of its chain, after 35 to 60 s of deliberate waiting, because the repair had a new epoch. The wait rested on guesses:
first stages sent the ages of their answers to all voters, a voter without a sample assumed one, and followers inferred a reactivation from the time between two commits.
Five known bugs came from those guesses. The coordinator had 53 duration constants, and one flag with two meanings.

## What a plan lists

| Option | Outcome |
| --- | --- |
| One chain with several layouts, and a commit that switches between them | Not built. Frames, reports and workers would all need the layout beside the chain's id |
| A standby is a layout, and gets a new epoch when it is activated | Not built. A stream of plan 1 would run on a chain named after plan 2 |
| Each plan stores the ids of its chains | Not built. That is 36 kB a plan at 1,000 nodes, with a plan every 10 s |
| A standby is an ordinary chain, and every plan lists it from its own epoch until it is dropped for good | Chosen |

With the last, "plan P lists this chain" is `chain.epoch <= P`, so routers and stages need no list, and never see a standby before its activation.
A standby is stored as the stages in which it differs from its chain. The simulator's checker snapshots each plan's list at its commit, and requires that it never changes and agrees with that comparison.

A former chain and its standbys stay listed while streams of their plans run. So an answer outlasts any number of losses, if each machine returns before the next one goes.

## Activation

It is the commit of the next plan, with the usual budget check, and that plan has the new standbys. A separate commit for them would save their search time, but admit requests
under a plan whose standbys are used up. The search runs beside the budget check.

Status shows as a chain's `epoch` the plan that put it into service, and its `id` has the plan that first listed it. So a repair still shows a higher epoch.

## Choosing standbys

Predictions for the studio, after the loss of a workstation:

| Search | `moe`, tokens/s | Real size |
| --- | --- | --- |
| As many slots as fit | 4.5 with six slots | Six slots, a reload of 44 s |
| The score of a repair, which weighs transfers over 120 s | 9.0 with five | Four slots, a reload of 279 s: layers moved for free to the machine with the model's file |
| As many slots as fit, then fewer while that is faster, with that score | 4.5 with six | Six slots, 44 s |
| The same, with transfers weighed over four hours | 9.0 with five | Six slots, 44 s |

The last was chosen. In the simulator, the machine with the file then still took a second layer beside two idle spares, at 81% of the speed. A lower surcharge for copies did not change that,
since the local search starts from the holders. Spares now get an attempt of their own.

Each member has a standby without wireless spares and, if that has fewer slots, one with them. So the laptops' departure needs no new plan.
Backups no longer iterate until a fresh repair would choose the prepared copies, since the prepared chain itself is committed.

## Waiting

Every stage reports the oldest plan among its chain's leases. If that plan lists the replacement, the wait covers only the reload or a restart. Otherwise it is a fixed 35 s; answers over 70 s old used to get up to 60 s.
A leader without any report first assumed streams of the newest plan. In the simulator, that ended answers after the first stage froze and the others restarted. Assuming the oldest
plan instead would delay an idle single-stage chain by 35 s after any spare has joined. So the leader commits a lower bound, rounded to the plans that added standbys.

Outages and drains have committed start times. Every node extends the cluster clock since the last entry, which replaced three maps of local times.

## Planned changes

While the old chain awaits its earlier answers, the new plan is already active, so later answers can move. Three failures in the simulator shaped this:

- A change was planned again over a standby that streams were waiting for. A pending chain now records the oldest plan of those streams, since no lease exists while it loads.
- A broken chain gave its memory to the planned change although a standby could have saved its streams. The standby now comes first.
- A drain can complete under running answers. A test expected the drained machine to take layers again, which an idle cluster never did.

## Independent repairs

Any change in any chain's condition used to discard every proposal and budget check. The repair of one of several chains now needs only its own chain unchanged and its nodes free, and commits when its own nodes have answered.
Improvements still need all chains intact.

## Found on the way

- A leader that stepped down because its large packets were lost won the next election again, since a failed round reset its delay.
- A path that failed within a minute of a check of its node was published 8 s late.
- Streams release a replaced chain before it is removed, so it looked idle and lost its listing. The simulator had kept their leases, and hid that; a reading of the code found it.

## Measurements

The studio at 1/1000 on one shared core, with six answers of over a minute and the fault two minutes after the start. Each row is one run of a build shortly before 5ab4425, on a busy machine.
All checked answers equalled the reference. At 574afca, all six streams failed and got no text for 52 to 88 s.

| Loss | Failed streams | Standby committed, serving | Longest gap of a stream |
| --- | --- | --- | --- |
| A laptop of the chain; its standby was copied | 0 | 4.5 s, 6.6 s | 9 to 11 s |
| A desktop | 0 | 14.7 s, 18.9 s | 21 to 25 s |
| A workstation | 0 | 14.7 s, 26.9 s | 35 to 38 s |

The last two miss the goal of 8 s plus the reload. Their standbys use laptops, and the wait of 10 s shows that the copies over Wi-Fi were incomplete. The time after the activation was not profiled.

| Cost | Studio at real size | 1,000 nodes, 84 chains |
| --- | --- | --- |
| Standbys | 10 | 821, on 59 spares. 850 synthetic ones encode to 50 kB, beside 49 kB of chains |
| Their search | 0.13 s | 1.2 s for a first plan; 0.1 s for a later check |
| Copies | 807 GB for the model of 420 GB, of which 118 GB are in the model's file anyway | 5,782 shards, or 70% of those that serve |
| Predicted reload | 26 to 35 s for a desktop, 44 s for a workstation | |

A takeover at real size, the copies' effect on decoding, and churn on running clusters of 200 or 1,000 nodes have not been measured.
One run of `planned-changes` on that build failed no request, but sampled a node 45 kB above its budget plus overhead. That is not traced.

## What remains

- **Improvements under churn:** keep one candidate per chain, instead of discarding it whenever any chain breaks. Chains added for demand need the same.
- **A draining chain** gets no standby once a chain of another model or context serves. A forced placement has none either.
- **Copies** could shrink if one standby's search preferred the shards of another's. The 1,000-node figure suggests copying only where a replica's recomputation would be slow.

[takeover-gap.md](takeover-gap.md) continues these measurements, and [observed-speed.md](observed-speed.md) covers slow stages.
