# Streams that move to another chain

## Problem

The loss of a stage failed every stream of its chain, even beside a replica of the same plan. The promise ties a request to one
plan, not to one chain, and exact output makes the continuation identical anywhere.

## Which chains a plan lists

| Option | |
| --- | --- |
| Each plan stores the ids of its chains | 40 bytes for each chain and plan: 0.4 MB for 150 chains and 64 plans, in a state that every node holds |
| The router notes the chains that it knows at the first token | A stage could not check it, nor could an outside observer |
| **A chain is listed by every plan from its first to its removal** | For a chain that still exists, the test is `chain epoch <= plan epoch` |

That comparison is wrong across a fork, where a discarded history can have the higher epoch. So a stream moves only while its plan is in
the committed history. The first stage stamps the epoch at the first token, not the router at arrival: a request can queue through many
plans, and the newest lists the most chains.

## When to move

Replicas do not have each other's pages. At real size, computing 30,000 tokens again takes many minutes, and a frozen laptop is often back in
30 s. Always moving and never moving each lose by a large factor in one of these cases. A stream therefore waits for as long as the
other chain's estimate of its prefill, and at least 2 s, which costs at most twice the better choice. It also waits while that chain has no room.
A standby that replaces its chain has its pages, so the stream awaits that one in the same way, and takes it as soon as it serves. Without either, it takes any
listed chain, and waits there.

A moved stream counts as new on its chain. With its real age, it would preempt streams that the fault had not touched.

The router reads one connection at a time and submits the tokens that it has delivered. A chain that returns, or was only cut off, can
therefore neither add nor repeat a token, and needs no fencing. Its stages learn from their [lease query](stream-leases.md) that the stream has left.

## Naming the chains

A field in the last chunk would be missing from exactly the streams that fail or are cancelled, and differs among the four protocols.
A stream has a comment before each chain's first token, and a whole response has the list. The checkers used to accept a token if *any* chain of its epoch
was running, and now require that of the chain that computed it. Their first version took the listing from the epoch in a chain's id, which a second reader rejected:
a chain that was added after the commit under the old epoch would have passed. They now read `/cluster/plans/EPOCH`, and require that it never changes.

## Result

`testbed cases killed-stage` kills a first, a middle and a last stage while all slots of all replicas stream. One run each:

| | Before | After |
| --- | --- | --- |
| Streams of the broken chains | All fail, as the case required | None of 23 fails, and all 126 requests equal the reference |
| Told of the outage | Within 1 s | 0.04 s |
| Longest wait for the broken chain | 35 s, until the repair | 35.6 s, since the replica was full and the repair is of a later plan |

A full replica thus saves the answers and not the time. `unlisted-repair` keeps the old requirement where the plan has no other chain.

With [standby chains](standby-chains.md), the same case moved 28 streams within 7.9 s. On a single chain with a spare, one run each of `standby-after-kill`, `-leader-kill`
and `-cut-off` had longest gaps of 1.6, 3.1 and 6.5 s, with a model of 127 MB.

## What remains

- **No takeover was timed at real size.** [takeover-gap.md](takeover-gap.md) has the later work on the gap.
- **About 4.5 s of the gap after a cut are the links' silence timeout.** Shortening it needs measurements on Wi-Fi first.
- **The router is not in the seeded simulation.** Its decisions in `continuation.rs` would have to be handed the time, like the stage's.
