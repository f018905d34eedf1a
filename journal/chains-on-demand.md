# Chains on demand

## Problem

With `--sessions 24` and 100 users on 200 nodes, requests waited 45 s while 158 nodes were idle.

## Design

Each first stage adds its running and queued requests to the report that it sends every 3 s anyway. The leader reduces them to two committed numbers: chains are added up to
the first, and released down to the second. The planner follows them like any other input, so a new leader continues without any history.

| Question | Answer | Instead of |
| --- | --- | --- |
| Which chains are the added ones | None is marked. The slowest are released, and so is one that cannot be repaired while the others have all slots | A flag that repairs inherit. A broken original chain would then wait beside an intact added one |
| How a lower `--sessions` differs from added chains | The demand names the session count that it belongs to. A higher count keeps the chains, and a lower one ends them | Never treating more slots as outdated, which would make `model set` wait 30 minutes |
| What counts as demand | A queue, or more than two sessions for each slot, for 15 of 20 s | Only a queue. Up to 48 short chats share six slots without one, each at a fraction of the speed |
| When to release | After 30 minutes in which the busiest moment needed at most half of what remains | A chain's own idle time, which rendezvous hashing never produces under light traffic |
| How to opt out | `--extra-sessions`, whose users already cap the concurrency | A new option |

These alternatives were judged on paper.

## A trap

An added chain takes the spares on which the first chain's standbys lie, and the plan of an older answer does not list the new chain. Keeping those spares free would forbid most
expansions, since standbys deliberately spread over all spares. So if such an answer loses a stage, its standby takes the machines back. The added chain's own answers may use that standby, since it is older.

My first simulator tests found no spares at all: the planner spreads one chain over twelve equal machines, even for a single session, because that shortens the prefill. Such a chain already
uses all the compute, and it is not split.

## On processes

100 nodes with `--sessions 24` and 100 users, on four cores, one run: the plan was committed about 26 s after the users began, and served 2 s later. The checked answers were exact.
But it added only two chains where six fit, and requests still queued. That version refused a chain predicted at under a quarter of the median speed, and hops that are measured under load look slow.
I removed the rule, since routers observe the real speed, and in a run with 80 nodes all three chains that fit then served after 34 s. Releases were tested only in the simulator.
