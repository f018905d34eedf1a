# A short fault made a reactivated chain block new requests again

Id: an observation of break2-chains. Status: fixed.

**Found by** a model-run test of the fixes to exits and drains. The second and third causes were found by reading the code.

**How it showed.** A chain [served again](drain-blocks-new-requests.md) while a long answer delayed a change. After a restart of a
stage or a change of leader, new requests waited for another 60 s. None failed.

**Causes.**

- The chain drains again while its answers are interrupted or unknown, and each drain began the 60 s anew. Only the leader knew of the reactivation.
- A stream that resumed on a restarted first stage counted as new, so the chain did not serve again for it.
- The record of a reactivation outlived a withdrawn change, so the next change had none.

**Fix.** A chain that was reactivated before serves again as soon as it is linked with an early answer. Every node records the
reactivation. A router sends a stream's age when it resumes it. The record ends once no change is pending and the early answers have ended.

A leader that has itself restarted has no record. If a draining chain runs an answer that is older than both 60 s and the leader's
process, it assumes a reactivation, and counts every running answer as early.

**Cost.** One more field in a submission. After a restart of the leader, the change also waits for the answers that started since the first reactivation.

**Tests.** `reactivated_chain_serves_again_right_after_a_restart_or_a_change_of_leader`,
`reactivated_chain_serves_again_right_after_a_restart_of_all_voters` and
`chain_is_reactivated_again_in_a_change_that_follows_a_withdrawn_one` in the simulator, and `resumed_stream_keeps_its_start_time`,
which fails if the scheduler ignores the age.
