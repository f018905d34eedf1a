# Checking the promises on real processes

## Problem

The simulator checks the control plane, but not sockets, disks, the pipeline or HTTP. The promises are about what a
client sees, so they need a checker that knows only the CLI and HTTP, and enough faults to reach rare interleavings.

## Choices

**The model.** With `micro`, KV is 35 times the weights, so one node could hold all layers for fewer slots and there need
be no chain to break. `tiny` reads 420 MB a token, too much for many clusters at once. `sparse` was added for this: 128 MB
of experts, of which a token reads little. One millisecond of link delay bounds the token rate. Five clusters then run on
8 cores, and three such machines inject 1,000 faults in about 18 minutes, reference included.

**Disks.** SIGKILL keeps the page cache, so it cannot reveal a missing sync. Each node has an ext4 image, and power loss is
`EXT4_IOC_SHUTDOWN` without a log flush. The same image gives a full disk.

**Phases.** A fault during loading needs a plan to be loading, so the campaign first kills a stage and polls the leader.
These double faults found the deadlock below.

## What it found in the product

| Symptom | Cause | Seen |
| --- | --- | --- |
| Requests waited on keep-alives with no error | A pending chain counted as loading although no leader could activate it | In the first 105 faults |
| All streams stopped mid-text, and later requests hung, while status said `serving` | Decode frames had just moved to datagrams, and the *process* acknowledged them. A copy of the node, with no layers loaded, acknowledged and dropped them while the real TCP link stayed healthy | In 9 of 18 clusters, each time after a copied data directory; in none of 18 on an earlier build |
| Total outage with four idle spares | A repair used a node that a broken chain still held, because that chain's replacement was pending. The replacement was aborted, and every later repair was refused for lack of memory | Once in 1,024 faults, with two chains, a kill and an erased disk |
| A node could not start on a full disk | It rewrote an unchanged file | Once, through a harness bug |
| 18 requests went to one chain while its twin was idle for 21 s | The idle chain offered a stale speed | `killed-stage`, which needs all slots full |
| A 500-token prompt got no token for 120 s while five other users were served | Prompts ran shortest first with no aging | The second soak |
| Four or five of six slots although every machine was back (**not fixed**) | Unconfirmed: probably a node that measured itself as slow on busy cores | In 2 of the last 42 clusters, both without spare memory |

No run showed a wrong token, a mixed epoch, a lost plan or an exceeded budget. Every product defect was one of liveness.

Wrong guess about the hang: debug logs showed the copy and the original taking a link from each other every 45 ms, and
that was reported as the cause. It was harmless. The clue was that in the failing runs the copy had not loaded anything.

## What was wrong in the checks

| Mistake | Correction |
| --- | --- |
| A restored snapshot was not synced, so a later power loss emptied its files and the node refused to start | Sync after restoring |
| A deleted filler file came back after a power loss | Sync after deleting |
| Unaided recovery was required when one of three voters was erased and another restarted, which the design rules out | Run `recover` in exactly that case, and count it |
| All slots were required although a penalty keeps a failing node out. The first correction accepted one slot after *any* recent failure, which hardly checked slots at all | Status now tells repeated failures apart, and only they excuse missing slots |
| With 1 ms of delay on every link, all decode frames travelled as datagrams | Two fleets have 0.3 ms, which keeps them on TCP |
| The quorum case killed voters one by one, and the cluster replaced them in time | Kill them at once |
| The quick restart had no spare, yet background copies let the other stages take over; later, a resumed background copy counted as a refetch | Small disks and a slow spare; only bytes beyond new files count |
| The stalled client's output fitted in the socket buffers, so the timeout never started | Small buffers and a slow link; the stream must end with `client_stalled` |
| `recover` was skipped while a leader that had lost its quorum still stood in status | Decide by the voters |
| On separate machines seven requests timed out, each to a node that had lost power | The client sends TCP keep-alives |

Two planted defects were missed at first. Letting the router continue a stream on a new chain changed nothing, because the
API refuses a second start as well, so the defect has to remove both guards. Never syncing the database made nodes refuse
to start, which fails the run but says nothing about the epoch checks; the defect now skips only the later syncs.

## The soak

The first 30-minute soak had no failed request, no false failure and no growth (1.7 MB at most), but it failed its
requirement of an unchanged plan. With 14 nodes starting on 4 cores, the first plan used a Wi-Fi laptop and left a desktop
out, and one voluntary replan corrected that after seven minutes.

The second started with the same mistake, corrected it after three minutes, and found the prompt without aging. The third
passed for 30 minutes on a build that did not have aging yet, so that defect is rare. With aging there was time only for an
18-minute soak, which passed.

## Campaigns

| Build | Faults | Clusters that failed | Promises broken |
| --- | --- | --- | --- |
| With the datagram fix; slots hardly checked | 1,024 | 1 of 30: the deadlock | Hung requests in that cluster |
| With the deadlock fix, and slots checked | 1,003 | 2 of 30: missing slots, and the skipped `recover` | None |
| With aging, and new seeds | 203 | 1 of 12: missing slots | None |

## A firewall that starts later

A node with blocked inbound connections fetched large states over a connection of its own, but only if it had *never* accepted
one. A new test turns the firewall on in a serving cluster and then changes the context length. It found two faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `model set` did not return in four minutes | The node did not count as blocked, so large replies were sent on connections to it, and it kept its old plan | After two unanswered fetches a node opens the connection itself. The flag from membership is no longer used |
| With that fix, 5 of 12 runs still did not finish in 30 s | Another node fetched shards. Gossip kept the blocked holder alive, and every shard tried it again and waited for a connection timeout | A holder that did not answer is tried last for the rest of the fetch |

A timeline also showed a repair that reversed a chain across a cut hop, and then loaded until the cut ended. A failed hop now
counts as failed in both directions.

## A timeout that was no hang

With six clusters on four cores, twice the usual density, three requests of one cluster got no token for 120 s. The record shows a
queue and no hang: the chain had three slots, 13 anonymous requests shared one turn with six named users, and their predecessors
were admitted every 2 to 34 s throughout. The limit was left as it is, and campaigns run at five clusters on eight cores.

## Fuzzing the wire

`fuzz/` runs each decoder together with the state machine behind it, seeded with valid messages. One run of 300 s for each
target, two targets on a core, found nothing.

| Target | What receives the input | Inputs | Edges covered |
| --- | --- | --- | --- |
| `control` | A leader with its planner, and a follower | 193,025 | 7,554 |
| `gossip` | The SWIM core: datagrams, state exchanges and timeouts | 2,480,829 | 2,373 |
| `discovery` | The mDNS decoder | 10,482,364 | 1,517 |
| `frames` | The reader of a chain link; the messages of a request | 10,278,718 | 954 |
| `erasure` | The assembly of pieces | 1,496,435 | 483 |
| `transport` | Datagram decryption; the first message of a connection | 3,529,223 | 770 |
| `codes` | Join codes, also with a valid checksum over any body; pairing codes | 4,837,598 | 481 |
| `sizes` | Sizes and rates | 13,562,063 | 205 |

The edges were read after two of the five minutes. A decoded frame does not go on to a stage's executor, which needs a model, and
a damaged state delta stops at its checksum. The property tests had drawn new cases in every run; `.cargo/config.toml` now fixes their seed.

## A repair with no source

The campaign with the stricter checks (1,050 faults) left five requests of one cluster without an event for 120 s. A background copy
had been corrupted earlier, unnoticed. When the machine with the model file died, the repair was planned on that copy, which failed
its verification after the commit. The planner checked sources only for a plan that was incomplete, and a pending chain is complete.
So the chain stayed `loading`, status gave no reason, and requests waited for it, as they may for 15 minutes.

The planner now checks sources while a chain is pending too. Without one the chain counts as broken, so requests get a 503 that names
the shard, and it resumes when a source returns. Aborting it was rejected: a source that only restarts would then cost the plan.
The case `corrupt-last-copy` reproduces this.
Without the fix its request times out after 120 s, and with it the error arrives after 17 s.

| Build | Faults | Clusters that failed | Recoveries with fewer slots, under a penalty | Uses of `recover` |
| --- | --- | --- | --- | --- |
| With the stricter checks | 1,050 | 1 of 30: the repair with no source | 42 | 6 |
| With that fixed; ten seeds repeated, the failed one among them, and twenty new | 1,050 | 0 of 30 | 36 | 2 |

The 30-minute soak passed on the first of these builds, and was not repeated after the fix, which affects only pending chains.
A new run of 100,000 simulator seeds on that build was cut off after 37 minutes on eight cores. It reports only at its end, so it shows
nothing; run large ranges in parts. Consensus alone passed its 100,000.

The stalled-client case once saw gaps of 1.2 s while other cases started their reference processes on the same cores, to which nodes
yield as to an owner. The reference now runs at nice 19. A second model reader confirmed that this changes no limit or workload.
