# One lease for each stream

## Problem

A drain, Ctrl-C, `leave` and the leader each need to know whether a stream still depends on a chain. Only the first stage's memory
knew that, so each of them guessed once that stage or the client's node was away:

| Where | Guess | Periods |
| --- | --- | --- |
| The first stage | A router that has closed its connection, is silent, or has not read the end | 2 s; 9 + 30 s; 30 s |
| A restarted first stage | Any member that gossip lists as unreachable may have a stream, unless it was already dead | 5 + 34 s |
| An exiting later stage | A flag from the ring, then a query to all members for requests older than the outage | 10, 39, 40, 70 and 600 s |

Each fix had added a rule. Two failures were left that no rule could fix, since gossip does not say which member had a stream:
[an answer failed](bugs/restarted-stage-forgets-streams.md) if its client was dead before the restart, and a drain lasted 40 s beside any laptop that was off.

## Decision

The first stage grants a lease that names the router, and sends its list around the ring ahead of the stream's first work. So every
stage has the lease before a token exists. While a connection vouches for a lease, it costs nothing. Otherwise the stage asks that one router
each second. A denial or 3 s of refused connections to a suspected node end the lease, and so do 60 s of silence, the time for which a stream awaits a stage.
The router's own timeouts end its streams, so no other node needs a copy of them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who renews? | The stage asks | The router sends. A killed router then looks like a frozen one, and Ctrl-C would wait 60 s after each crash of a first stage that had its own client |
| Where does a restarted first stage get its leases? | From `Begin`, which collects the later stages', and from a file | Only the ring: a chain of one machine has no other copy. Only the file: it would need a sync for each request. The voters: one machine is its own voter. Assuming a lease for each member: that is the 40 s drain again |
| How does an exiting stage stop admission? | A frame around the ring, answered by the list | The direct query of before. It needs a path that is no hop, and so a timeout for the case that this path alone fails |
| Send changes or the whole list? | The list, about 50 bytes a stream, when a request begins or ends | Changes, which need a second frame for a new incarnation |

One period remains beside the 60 s. A first stage that has not seen its chain activate gives routers 5 s to reconnect, which covers a
single machine that has lost power together with its unsynced file.

## Cost

A drain awaits a silent client's machine for 69 s instead of 39 s, and that client's answer survives as long. Each stage rewrites a
small file up to four times a second while requests begin and end. A router that accepts no connections cannot be asked, so it
releases its lease explicitly when a client cancels; if its process dies, the lease lasts the 60 s.

## The protocol without I/O

Testing these periods needed virtual time, so the stage was split into `stage/protocol.rs` and a driver in the same change. The old
tests moved time by subtracting from private fields.

The plan was to simulate the protocol with a mock executor. But the order of works, cancellation and audits are decided in the executor,
so a mock would have tested itself. The executor instead got a trait for its clock and outputs, and the simulation runs it on a model of four
layers and compares each token and log-probability with the reference. Sixty seeds take about 4 s. Background layers and grammars use real
threads and stay with the tests over loopback, as does the router.
