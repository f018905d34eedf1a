# The repair of one chain ended the answers of another

Id: s4-core 4. Status: fixed, including the case under Cost.

**Found by** a model-run test of the core under faults. Only its cause was recorded, so these effects are from the simulator.

**How it showed.**

- A repair also replaced an intact chain. While it fetched, a restart of 2 s in that chain failed its answers without any wait.
- If the intact chain was reactivated for a long answer, the repair was aborted as if the broken chain had recovered.
- If a stage of a pending repair failed during `model set`, nothing served until the new model was fetched.

**Cause.** Only successors had `is_repair`, so each of their predecessors counted as the repaired chain. The replacement of a pending repair lost the flag.

**Fix.** A superseded chain records in its own `is_repair` whether it was broken then. Only such a chain loses its streams to the repair, or cancels it by
recovering. A chain that replaces a pending repair of the same model and context is a repair too.

**Rejected.** Without the flag on a successor of both kinds of chain, a repair would be aborted as a planned change. A second field would change the storage format.

**Cost.** One field has two meanings. A change of model can wait for a repair that awaits a reactivated chain's memory.
If one repair replaces two broken chains, and one recovers and breaks again before it activates, that chain's streams still fail at once.

**Tests.** The three in crates/control/src/simulation/overlapping_repairs.rs.

**With [standby chains](../standby-chains.md).** `ChainState::Replaced` took the second meaning of `is_repair`. A chain leaves that state when it links, so its next outage gets the usual wait. That case has no test of its own.
