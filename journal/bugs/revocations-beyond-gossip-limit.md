# Only 24 uncommitted revocations reached a restarted member

Id: F8. Status: fixed.

**Found by** a model-run test of the control plane.

**Symptom.** Without a quorum, a node revoked 30 keys. Another member restarted, and served 6 of them.

**Cause.** A node's facts held only its newest 24 revocations, so that they fit one datagram, and no other node stored them.

**Fix.** The facts hold all of them. Gossip already leaves a record that exceeds a datagram to the state exchange, which is
also the first thing that a restarted member does. Members also store what they hear.

**Rejected.** Rotating 24 ids at a time would change the facts for as long as the quorum is missing, and a restarted member
would accept keys for a whole rotation.

**Cost.** While a node spreads more than about 50 uncommitted revocations, changes of its facts travel by state exchange only,
which takes seconds longer.

**Test.** `revocations_without_a_quorum_reach_a_restarted_node_and_outlast_their_origin` in `crates/layerpool/tests/access/durability.rs`.
