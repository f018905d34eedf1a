# A stream on a draining chain did not survive a short outage

Id: F75. Status: fixed.

**Found by** model-run tests of short outages.

**How it showed.** After a change of model, a stage's restart left a running answer waiting for 120 s, and then failed it.
During any drain, a freeze of the client's node for 15 s failed its stream.

**Cause.** A restarted node knew only the profiles of the served and the requested model, and started no worker for a chain
of an earlier one. In the second case, the first stage dropped the silent router after 9 s, and reported the chain as drained.

**Fix.** A worker builds a missing profile from its chain's metadata, which stays pinned. The first stage keeps a drain open
for 30 s after it drops a silent router, and for 2 s after an unfinished stream's connection closes, unless the stream returns.

A chain that was broken at the moment when a planned change became ready was removed without any wait. It now drains if it
has answers, and so gets the same wait as outside a change. The rule that gives up young answers for a ready spare no longer
applies to a draining chain, and a reload is awaited even if the leader knows of no answer. Before these two changes, the
integration test of five restarts lost its stream in 9 of 12 runs on overloaded cores, and afterwards in none of 18.

**Cost.** A drain whose last request is cancelled ends up to 4 s later, and up to 32 s later if the client's node lost power.
The replaced model's source does not reopen its file after a restart, so its stage needs the other nodes' copies.

**Tests.** `restarted_stage_reloads_the_chain_of_a_replaced_model` in crates/layerpool/tests/operations/interrupted_changes.rs,
`streams_outlast_a_freeze_during_which_the_planned_change_becomes_ready` in the simulator,
and `drain_awaits_a_disconnected_stream_until_its_lease_ends` in crates/pipeline/src/stage/protocol/tests.rs.
