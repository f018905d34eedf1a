# A quick restart of the first stage failed the answers of a reactivated chain

Id: s3-break-chains-1. Status: fixed.

Found by a model-run test of that day's fixes to chains.

**Symptom.** A change waited for a long answer, and the old chain took requests again. Its first stage, which was also the leader,
restarted within a second. The chain was removed 1.9 s later, and every answer failed.

**Cause.** A stage that had seen its chain active reported at once that it was drained. A restarted one sees that phase too,
before any router has resumed its stream.

**Fix.** Only a stage that saw its chain go from pending to active skips the 5 s in which routers resume.

A model-run test of this fix showed a second cause with two members (s3-break-last-4). The only voter was the first stage, so after its restart
no process knew of the answers, and the broken chain was removed without a drain. In its first 13 s, such a leader now assumes that there are some.

**Cost.** A drain that starts within 5 s of the first stage's restart waits for the rest of them.
After such a voter has restarted, a change that waits for its memory also waits until the old chain has loaded again.

**Tests.** `only_a_stage_that_saw_its_chain_activate_is_drained_before_routers_can_resume`.
`broken_chain_drains_if_its_answers_are_unknown` covers the rule. The simulator did not reproduce the second cause, so only the tester's script covers the restart.
