# A node that held a whole chain confirmed its state with itself

Id: F27, and the lead on a removed node that keeps serving. Status: partly fixed. Machines that were all off during a commit confirm each other's old state, which is the case of [a partition](partitioned-node-accepts-revoked-key.md).

Found by a model-run test of suspected faults.

**Symptom.** After a restart it served a superseded model and accepted a revoked key, even while its status said that it had been
removed.

**Cause.** Without a leader, a node asks the stages of one chain, and counted itself as one. Confirmation never ended.

**Fix.** It also needs an answer from another member, unless it is the only voter. A node that learns of its removal, from the
leader or from a refused handshake, becomes unconfirmed and has no chains.

**Limit.** Machines that were all off during a commit still confirm each other while no other member is on. Requiring a voter from
every quorum would end the promise that an intact chain serves without one. No other fix exists: their disks and messages are the same whether or not the absent voters have committed a revocation,
and the case `quorum-loss` requires them to serve in the second run. `machines_that_were_off_during_a_revocation_do_not_confirm_each_other` is an expected failure.

**Cost.** Such a node answers 503 while it is the only machine on, until another starts or someone runs `recover`.

**Tests.** `restarted_sole_stage_serves_only_after_another_member_has_answered`, `removed_node_stops_serving`.
