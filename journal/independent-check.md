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

## A second reading of the checks that had been loosened

By another model reader, who had written neither the code nor the checks. None of the four was as strict as its promise.

| Check | Promise | Verdict | Now |
| --- | --- | --- | --- |
| A stalled client's slot is free within 60 s of its request | 30 s after the buffers fill | Too weak. The buffers fill in a few seconds, so a timeout of 50 s would have passed, and so would one of 1 s. The change itself was needed: the old case never stalled | The stalled body shows how many tokens the buffers held, a parallel stream shows when that many existed, and a waiting request must get the slot 30 s ± 2 s later |
| A campaign runs `recover` if erased disks leave too few voters to confirm a restart, and there is no leader | `recover` only when too few voters are left | Too weak. With one of three voters erased and the other two *running*, they must elect a leader unaided, and a failure to do so would have been answered with `recover` | It also requires that the voters which ran throughout are no majority, and that status recommends `recover` |
| One slot suffices while any node has failed repeatedly | Only that node is left out | Too weak. The node need not have been the cause, and five slots could be missing for no reason | Status must blame repeated failures for the missing slots and name the nodes. The checker computes how many slots the other nodes hold, and requires those. Campaigns count these recoveries |
| The 100-node test accepts nine tenths of the slots while ten nodes are dead | Every chain that can be repaired serves | Hid a fault. The inferred cause explained one traced failure in three ([lost-slots.md](lost-slots.md)) | The original check is back, and the planner is fixed |

The campaign still takes the product's word that a named node failed twice. The simulator checks that its slots do return.

The simulator's exclusion of a sole voter's old disk that is also full was replayed. Seed 1360 of a generator that forces this case
forks the history: the voter cannot store what it learns, is killed, and starts from the old copy again after its only witness
was erased. That is the documented limit. The exclusion was wider than the limit, though, so the case now runs, with a second
start from the old copy, and the disk is freed before the witness may fail.
