# Consensus: a small Raft of our own, with no log

## Problem

Voters must commit plans durably, and three requirements go beyond textbook Raft:

1. A node may restart from an *old copy* of its disk, and cannot tell.
2. A seeded simulator must run the shipped logic for 100,000 seeds in minutes.
3. Up to 1,000 non-voters need every committed state, without holding connections to the leader.

## Options

| Option | For | Against |
| --- | --- | --- |
| openraft 0.10 | Maintained and well tested; joint consensus, pre-vote | Async, so the simulator would need a deterministic runtime. No switch withholds votes after a restart, and the markers below need a change to how quorums are counted |
| raft-rs 0.7 | Sans-IO | Draws its own randomness, so seeds do not replay; needs `protoc` |
| Our own core | Meets 1 and 2 directly | We own its bugs |

The libraries were judged from our survey of their APIs; neither was built into a prototype. We chose our own core, and
made it small by dropping the log. The whole state is small, and changes a few times a minute. So an entry *is* a state,
only one is uncommitted at a time, and there is no log matching, compaction or snapshot transfer. An entry travels as a
delta against the receiver's committed index, with a checksum of the result. Voters, learners, restarted nodes and
non-voters all use that one delta. `consensus/` is about 750 lines without its tests.

The price is one round trip per entry with no pipelining, and a rewrite of the whole state on each node's disk.

## Old disks

The first design was the known rule: a restarted voter hears from `n - majority + 1` others and adopts the highest term
and entry. Working through it showed a hole. Voter R acknowledges an entry, restarts from an old disk, and hears from
three voters that do not have the entry *yet*. One of them then receives it and completes the leader's majority. The
entry is committed on two disks of five, and the other three can elect a leader without it.

The fix: a voter draws a new random *marker* whenever it answers a restarted node, and sends it in every vote and
acknowledgement. A leader that sees an unknown marker discards the acknowledgements that it has and asks again. This costs
one extra round trip per restart. Waiting out a timeout instead would have made safety depend on clocks, and laptops sleep.

| Planted defect | Random schedules (6,000 steps each) | Scripted schedule |
| --- | --- | --- |
| No confirmation | Caught by the first seeds | |
| No markers | **Not caught in 100,000 seeds** | Caught |

So a clean random run says little about races that need five specific delays. The scripted schedule is now a test.

## Smaller decisions

- **Writes are asynchronous.** An acknowledgement names the last *synced* entry, and only votes wait for the disk. A slow
  fsync then cannot delay heartbeats, and a full disk needs no code of its own: the node stops acknowledging, and is
  replaced like any lagging voter.
- **A new voter is a learner first.** A promoted node must also confirm its disk. If it were promoted first and one other
  node died, the joint configuration could never commit.
- **Committed states rank by (generation, voter changes, index), not by term.** The creator's day-one disk lists itself as
  the only voter, so in isolation it can reach any term. It cannot change the voters without meeting another node.
- **Admission needs a direct reply.** The first version admitted whatever gossip listed. A node that missed a secret
  rotation would have relayed a newcomer who held the old join code.
- **The stored state is read before the node listens.** The sockets used to open first, with the secret of the original join code,
  so a rotated secret and a removed key were accepted until the file had been read.
- **A node that is refused does not recommend `recover`.** A removed node, or one of another release, hears no leader although there is
  one. The command itself is not refused: a wire version is unauthenticated, so an outsider could otherwise block a recovery.
- **`recover` reported success too early,** before the new generation was on disk. It now waits until the node leads.

## What it costs

With three voters, a restarted one needs *both* others. One dead voter plus one restart therefore stops planning until the
dead one returns or `recover` is run, although two of three are up. Intact chains keep serving. A spare replaces a dead
voter after about 6 s, which closes that window; with no spare, the set shrinks to one after 30 s.
