# A restart during a drain deadlocked the cluster

Id: F59. Status: fixed.

**Found by** a model-run load test with overlapping faults.

**How it showed.** A stage restarted while its chain drained for a new one that needed its memory. No request got a token
for 10 minutes, or for 30 if it was the first stage, although all nodes ran.

**Cause.** The workers of both chains raced for the restarted node's memory. If the pending chain won, each chain waited
for the other on another node. The leader takes `WaitingForMemory` for no fault, and so kept the drain.

**Fix.** Memory has an order: active chains, then draining, then pending ones. While a chain waits for a node's memory,
every chain of a lower priority frees its own there and reserves none. The rule looks at reports, not at starts, so it also
holds after `resume`, memory pressure and a corrupt shard. The leader ends a drain whose chain has been interrupted for
60 s and still lacks shards or memory. The simulator's worker shares the rule, and lets the newest chain win every race.

Making a pending chain wait until the older ones have reserved was rejected: an older chain that is refused reserves
later, and one that lacks a shard would hold back its own repair.

**Cost.** After a restart, a pending chain may load one shard for each load thread before it yields.

**Tests.** `pending_chain_yields_its_memory_to_the_draining_one` in crates/layerpool/tests/operations/interrupted_changes.rs;
`draining_chain_relinks_after_a_restart` and `draining_chain_that_cannot_reload_ends_within_ninety_seconds` in the simulator.
