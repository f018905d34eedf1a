# A leader that had just become a voter, or restarted, failed running answers

Id: s4-core 1. Status: fixed; the last section replaces the earlier ones.

Found by a model-run test of the core.

**Symptom.** A stage had a short outage, and the leader had only just become a voter or restarted. It replaced the chain at once, or after
20 s, instead of 35 s. The waiting streams failed.

**Cause.** The first stage sends the ages of its answers to the voters every 3 s, and nothing while it is idle or absent. A voter without
a sample took the chain for idle.

**Fix.** A first stage sends a sample, even an empty one, as soon as it sees a voter added or restarted. A leader without one assumes
answers of 10 s if the outage was detected before it had been a voter for 13 s. It does not if the first stage still reported after 3.5 s
of that time, if the chain activated later, after its own `recover`, or after a restart of the whole cluster. It recognizes that restart
by the nodes' first reports, which then name no chain. The reports of a leader that is itself the first stage count only once all silent stages have reported to it.

**Cost.** The absent first stage of an idle chain is awaited for 35 s if the leader became a voter, or restarted, during that outage.
A model-run test (s4-break-leaders 1) showed the same wait, instead of 1.5 s, when a leader that is the first stage dies within 13 s of a restart of all nodes.
A restarted first stage sends no empty sample, so the next leader cannot tell that the chain is idle. No fix was tried.
Its expected failure is `spare_replaces_an_idle_leader_at_once_after_a_restart_of_all_nodes`.

**Limits.** A leader that restarts and is elected again waits 20 s, not 35 s, if no stage on another machine answers. It cannot tell that from a restart
of the whole cluster, after which a spare must take over in 20 s.
The assumed age gives 35 s also to answers that would have had up to 60 s.

**Tests.** `voter_added_during_an_outage_awaits_the_first_stage`, and its neighbours for a restarted leader and follower.
`leader_restarted_during_an_outage_awaits_the_only_stage` is expected to fail.
`restarted_voter_replaces_the_first_stage_of_an_idle_chain_at_once` covers the empty sample.

**With [standby chains](../standby-chains.md).** Voters get no samples. Every stage reports the chain's leases, so a new leader learns them from any survivor. If there is none, it assumes streams of the committed `min_stream_epoch`, and a standby of that plan takes over at once. Both expected failures are now ordinary tests.
