# A revocation was lost with the machine that issued it

Id: F6. Status: fixed.

**Found by** two model-run tests, of the control plane and of access control.

**Symptom.** With two of three voters off, a laptop revoked a key and was switched off. The third voter refused the key, but
nobody committed that when the quorum returned, and after a restart every node accepted it.

**Cause.** Only the issuing node stored and committed a revocation. The others kept what they heard in a local variable.

**Fix.** Every node writes each revocation that it issues, hears of or finds committed to the file `revoked-keys`, before it
refuses the key. Committed ones are included because `control.redb` is written later and needs free space. One live member
gossips each pending revocation, and another takes over when it dies. That member and the leader commit it. A revocation that
the committed state contradicts is pending again.

**Rejected.** If every node relayed and committed what it hears, each revocation would cost a cluster of 1,000 nodes 2,000
changes of facts and 1,000 commands. `settings.json` takes 185 bytes for an id, so 20 ids outgrow its reserved block.

**Cost.** 128 kB of disk, and a synced write of 64 kB on every node for a revocation, which delays the refusal by at most 1 s.

**Tests.** `revocations_without_a_quorum_reach_a_restarted_node_and_outlast_their_origin` in `crates/layerpool/tests/access/durability.rs`, and
`node_whose_stored_state_lacks_a_committed_revocation_still_refuses_the_key` there.
