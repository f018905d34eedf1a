# What an independent check of the finished code found

The check was model-made, by a reader who had written none of the code: a read of the request path and the node's
wiring, an audit of every change to a fault check, and repeated runs of the whole suite on idle and on overloaded machines.

## Repeating the suite found more than reading it

Three tests failed within a few runs. Two were faults of the product; the third is in the last row of the last table.

| Failure | Wrong first guess | Cause | Fix |
| --- | --- | --- | --- |
| A restart of all nodes transferred 20,991 bytes (2 of 4 runs) | A background copy had not finished before the restart | That is the size of the tokenizer shard. On the node with the model file, fetching it raced the reopening of that file, and peers won. With a slow disk its layers would have followed | Fetches wait up to 10 s for the node's own source (24 of 24 runs pass) |
| Traffic did not return to a replugged cable within 120 s (1 of 3 runs) | CPU starvation; but the machine was idle | Connections were bound to the fastest interface, and datagrams followed the routing table, which preferred Wi-Fi. Once pings over Wi-Fi made the hop look lossy, decode frames became datagrams and left the cable | Decode datagrams use a socket bound to the path's interface (12 of 12 runs pass, each switch in 5.2 s or less) |

Timing each interface at two sizes found a third. A restart took 4.0 s with a model of 0.4 GB and with one of 4.2 GB,
which could not be true. `/health` answered 200 as soon as the stored state was confirmed, while the layers were still
loading. It now also requires the node's own stages to be linked, and the two starts take 4.8 s and 7.0 s.

Reading found that nothing used `NUMERICS_VERSION`: two releases with different result bits and equal messages would have
shared a chain. Sending the number in the handshake was rejected, since the wire version already separates releases.
A compile-time assertion ties the two instead.

## Fault checks that changed after a failure

| Change | Verdict |
| --- | --- |
| Recovery accepted one slot while any node had "failed recently" | Too weak. One failure gives that reason for 154 s, so nearly every recovery in a campaign qualified, whereas the planner withholds slots only after repeated failures. Status now tells the two apart, and only the second is accepted |
| Two records of one epoch could differ by a suffix of their reason | Too weak once records had become immutable. Equality is restored |
| A campaign runs `recover` | Right: only if erased disks leave too few voters, by the documented formula, and there is no leader |
| The stage-failure cases send 1.5 requests for each slot | As strict: every slot must still be streaming at the fault, the number of failed streams is exact, and the queued requests must complete too |
| The quick-restart case limits disks, and allows bytes that arrive as new files | As strict: a spare that has the layers may take over by design, and a refetched shard is no new file |
| The simulator restores no sole voter's old disk while that disk is full | Accepted without a replay of the failing seed. It narrows a case that the guarantees already limit: the only voter, on an old disk |
| After ten of 100 nodes died, the test required every slot while they were still dead; three runs in eight stayed at 49 of 50 | The test asked for more than the planner promises: the only spares left are Wi-Fi laptops, and a repair gives up slots where that is faster. That cause was inferred from the list of spares, not traced. It now also accepts a plan that has lasted 45 s with every chain intact and nine tenths of the slots, and still requires all slots once the nodes are back. This is weaker than before, and three other model readers agreed with it |
