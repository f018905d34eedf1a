# The replacement of a slow stage waited for the running answers

Status: fixed.

**Found by** a model-run tester, at 9a8a042d. It may explain the failures of `busy-stage-owner` (J51, H44).

**How it showed.** With one stage at 7% of its speed, the leader committed a chain that the answers' plan did not list and that needed the old chain's memory. It could not load until they had ended, although a standby was ready.

**Cause.** A standby needed 70% of the best chain's tokens, and the best chain was charged nothing for that wait. The standby's hops were also not measured once another proposal existed.

**Fix.** That fraction applies only if the best chain fits beside the old one. A proposal that is no standby first waits for the measurement of the standbys' hops.

**Cost.** Such a proposal commits up to 6 s later, and the faster chain may take a second plan.

**Test.** `stream_moves_to_its_standby_although_a_chain_that_needs_its_memory_is_faster` in the simulator. No test covers the measurements alone.
