# A partitioned node accepts a revoked key

Id: KB16. Status: open.

**Found by** a model's review of the manual, and then by a model-run load test.

**How it shows.** A node that is cut off from every member that knows of a revocation accepts the key, with no time limit.
It likewise accepts a removed machine. Keys and machines that the removed one admitted stay valid on every node.

**Cause.** A running node treats its last committed state as valid. Only a restart or a wake makes it confirm that state.

**Why it is open.** No fix was built. A node cannot honor a revocation that it cannot hear. A lease would bound the time, but
an intact chain would then stop serving without a quorum, which the manual promises that it does not.

**Test.** `partitioned_node_stops_accepting_a_revoked_key_within_an_hour` in the simulator, which is expected to fail. It covers keys only.
