# A partitioned node accepts a revoked key

Id: KB16. Status: open; no fix is possible while chains serve without a quorum. `partitioned_node_stops_accepting_a_revoked_key_within_an_hour` is an expected failure.

**Found by** a model's review of the manual, and then by a model-run load test.

**How it shows.** A node that is cut off from every member that knows of a revocation accepts the key, with no time limit.
It likewise accepts a removed machine. Keys and machines that the removed one admitted stay valid on every node.

**Cause.** A running node treats its last committed state as valid. Only a restart or a wake makes it confirm that state.

**Why no fix is possible.** A node that is cut off receives the same messages, none, whether the voters are off or have revoked a key.
The manual promises that an intact chain keeps serving in the first case, so it does in the second. A lease would bound the time
only by breaking that promise.

A lease only for nodes that reach no complete chain would keep that promise, but those answer no prompt anyway.

**Tests.** `partitioned_node_refuses_a_revoked_key_once_it_reconnects` in the simulator. `partitioned_node_stops_accepting_a_removed_machine_within_an_hour` is the expected failure for machines.
