# Groups under faults

## Problem

A member's loss breaks its chain, and its share is stored in slices that no other machine needs. Repairs, standbys, second copies and the checks of paths all assumed whole layers and a ring.
Groups could not become a default before the simulators and `testbed faults` had run them.

## Repairs

`planner/src/repair/groups.rs` tries these in order. Undamaged groups keep their shares, so they fetch nothing. The order follows from the bytes that each moves; the strategies were not timed against each other.

| Strategy | Who fetches | When it is needed |
| --- | --- | --- |
| A spare takes the share | One machine, one share | Whenever a wired spare has room |
| One, two, four or all neighbors divide it | Only those | No spare |
| All members get shares by memory | All | Tight budgets |
| The members become single stages | All | Their paths have failed, or only whole layers fit |

A group's shards get two whole copies beside its slices, since the slices are lost with any member. Before those copies exist, a node joins a shard from the members' slices.

## How groups got into the simulator

| Option | Outcome |
| --- | --- |
| Machines that compute 10,000 times slower | Formed no group once the planner counted a full pipeline: six sessions keep four single stages busy |
| The shipped policy for all seeds | 380 of 383 tests passed, but seeds that once showed a bug get other placements, and then test something else |
| **A policy for each range of seeds** | Chosen. Seeds from 1,000,000,000 force groups, and those from 2,000,000,000 use the shipped policy. So every scenario can run with groups |

## Runs

All were model-run, on a shared machine.

| What | Amount | Failures |
| --- | --- | --- |
| Random faults, forced groups | 3,200 seeds | None |
| The same with experts on disk | 3,500 seeds, and 2,500 without groups | One, of the simulator |
| Random faults, the shipped policy | 600 seeds | None |
| Faults during changes, and concurrent commands, forced groups | 4,000 runs | Three |
| Every other scenario, forced groups | 24 seeds each | Five scenarios |
| The pipeline's simulator, five architectures | 1,050 runs | No wrong output, and two needless resets |
| `testbed faults --groups` | 172 faults on eleven clusters, 30 of them beside a draft model and three during changes, and 10 changes of model with a fault each | None, apart from the limited links below |

## What they found

| Failure | Cause | Fix |
| --- | --- | --- |
| A chain without a fault was reset | An audit travels around the ring, and overtook a decode work on a slow member link. Only the last member could find that work | Any member finds it, since a member link loses nothing |
| A stream failed 6 s after a kill of 3 s, beside `model set` | A new leader learned of moving streams only if their router was known. Otherwise a timer of the former leader protected them | Every stream that is expected on a successor is committed |
| A stream failed 12 s into a freeze, without groups (seed 1,092) | It had just left a draining chain that still looked linked, so the leader took the successor for idle | Streams are awaited whatever state their former chain had |
| A stream paused for a needless reload, 23 s after a restart | A standby for a draining chain kept fetching although that chain had recovered | It is aborted |
| A takeover took 12 s instead of 2 s | The repair was a faster group with five of six slots, and so had to wait. A standby with all six then replaced it within a second | A standby with more slots is always acceptable |
| A draining chain's stream got no standby | Simulated machines never stored the metadata, so it had no source once the creator was dead | They store it |
| A machine with a new identity took itself for removed | The simulator delivered a datagram for its former identity | It is dropped |
| `faults --groups` formed no group | Clock jumps replaced the nodes' environment. The check that some chain has had a group caught it | They extend it |
| Paged repairs violated the memory budget | The checker required all weights in memory | It adds `on_disk_bytes` |

**A wrong guess.** That timer then looked redundant. Without it all tests passed, and one of 1,800 further runs lost a stream: a replaced chain can report no stream before it leaves service, and only the timer had covered that. Expecting every waiting stream instead kept an ended stream's plan alive through quick losses, so the timer is back.

Two scenarios do not apply to groups. One forbids any plan after a repair, and the planner divided the remaining members again for 21% more speed. The other expects a drain where the new shares need the old chain's memory.

Seed 1,000,003,275 of a fault during a change of model still fails, without a defect: the scenario allows 60 s for service, and a drain that blocks requests for its documented 60 s began just before them.

Seed 1,216 of a pause beside a change of context still fails. In it, the change activates 0.1 s before the leader hears of a pause, and the remaining machines cannot hold both chains. That is [a known bug](bugs/replaced-model-has-no-standby.md).

## Limits

- **A slow link takes three minutes.** With a member's link at 0.5 Mbit/s, the simulated chain had a seventh of its speed for 181 s, which is the evaluation of any voluntary change. Only a path below 0.4 Mbit/s counts as failed.
- **`--during-changes` limits groups to 100 Mbit/s.** At its usual 8 Mbit/s, which applies to all traffic, a forced group took 3.5 s for each token, and requests timed out before any fault.
- **A campaign needs a core for each node.** With five members on four cores, 14 faults did not finish in eight minutes.
- **CI runs no campaign with groups.** Three faults on three nodes took about 145 s in each of three runs, which was not traced. CI has the simulators and the cluster tests of forced groups.
