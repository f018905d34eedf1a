# A chain was replaced before the streams of its predecessor had reached it

Status: fixed.

**Found by** a model-run tester, at aaf55d4e, and by seed 900197 of the simulator's `long_stream_and_service_outlast_a_short_fault_during_any_change`.

**How it showed.** An answer's client used a machine that was also a stage, and that machine was cut off for 10 s. The standby took over with fewer slots, a restoration replaced it within a second, and the answer failed when the machine returned.
In the simulator, a draining chain and its successor lost one machine. The draining chain ended first, and the successor's repair chose a standby that the answer's plan did not list.

**Cause.** The leader knew a chain's streams only from its leases, and a stream gets one only when its router reaches the chain.

**Fix.** The streams of a lost chain count for the chains that may take them, until those have been linked for 5 s. Stages also report which nodes route their streams. If one of those fell silent with the chain, no optional change replaces the successor until it has returned, or for 60 s.

**Cost.** In that case, slots return up to 65 s later. The report has a new field.

**Tests.** `standby_awaits_the_stream_of_the_machine_that_is_cut_off` and `stream_outlasts_the_loss_of_a_stage_that_its_draining_chain_shares_with_the_successor` in the simulator.
