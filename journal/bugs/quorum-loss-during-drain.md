# After a quorum loss during a drain, an intact chain took no request

Id: F63. Status: fixed.

**Found by** a model-run test of leads from reading the code.

**How it showed.** `model set --context` needed the old chain's memory while a stream ran, and two voters without layers
went off. The stream ended, and the loaded, idle chain refused every request until the quorum returned.

**Cause.** The old chain drains before its successor can load, and only a commit removes it or activates the successor.

**Fix.** While a node has no leader, and no active chain has all its stages, its view shows the draining chains of the served
workload as active. They take requests, and drain again when a leader answers. A restarted node also confirms its state with
the stages of a draining chain.

A first version left the time between the old chain's removal and the new one's activation, which is the whole load. If the
state has only pending chains, a confirmed node without a leader now shows those as active whose stages are all alive, with
their workload. Such a chain is committed, and its first stage admits nothing before every stage has loaded and linked.

**Cost.** Requests that start meanwhile prolong the drain. When the leader returns, a pending chain refuses new requests until
its activation commits. Until then status gives the earlier epoch, and `model set` can return while the stages still load.

**Test.** `draining_chain_takes_requests_while_the_voters_have_no_quorum` and
`service_returns_if_the_quorum_is_lost_between_a_drain_and_the_activation` in the simulator.
