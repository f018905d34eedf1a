# A stored revocation was deleted without a commit

Id: F7. Status: fixed.

**Found by** a model-run test of the control plane.

**Symptom.** A node with a full disk revoked a key while it was cut off, and restarted. It deleted the revocation, and after
the next restart of the cluster the key worked again.

**Cause.** The node's stored state predated the key. As soon as a leader answered, the command was compared with that state,
where revoking an unknown key changed nothing, so it counted as applied. `remove`, `model set` and `cache clear` decided from
the same outdated state, and `keys revoke NAME` looked the name up in it.

**Fix.** A command first passes a barrier: the leader commits an entry that it proposed after the request arrived, and the node
waits until it has that entry. Revoking an unknown key leaves a revoked record. The update of a model's profile, which every
node submits at its start, skips the barrier; it is a compare-and-set.

**Rejected.** The version in the leader's last reply to a report can be 6 s old, and can come from a deposed leader.

**Cost.** One more commit for each command. `keys revoke`, `share` and `share --stop` wait up to 2 s for the barrier.

**Test.** `node_with_an_outdated_state_commits_its_revocation` in `crates/control/src/simulation/commands.rs`.
