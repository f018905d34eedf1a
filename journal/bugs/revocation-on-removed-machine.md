# `keys revoke` succeeded on a removed machine

Id: s4-core 2. Status: fixed by [committing before success](../durable-commands.md), which replaced the mechanisms and the tests below.

**Found by** a model-run test of the core under faults.

**How it showed.** The command exited with 0 and promised a later commit, and every member kept accepting the key. `share --stop` takes the same path.

**Cause.** An uncommitted revocation counted as one that gossip will deliver, which a removed machine cannot.

**Fix.** If the wait for the commit ends and the machine is removed, the command fails and says to run it on a member. The key is still refused on that machine while it runs.

A model-run test (s4-break-control 3) found that a restart out of the members' reach undoes this, since the notice of the removal is only in memory
(expected failure: `revocation_fails_on_a_removed_machine_after_a_restart`). An attempt stored it as an empty file that both commands checked. The test of commands on a stalled
disk then failed once under load, for an unknown reason, and the change was dropped.

**What remains.** A machine that has not yet learned of its removal acts like one that is [cut off](partitioned-node-accepts-revoked-key.md): it warns that the revocation is not committed.
`leave` does not wait for such a revocation either, so it is lost unless a member has heard of it. No fix was tried, for lack of time.

**Cost.** Exit status 1 in place of 0.

**Test.** `revocation_fails_on_a_removed_machine` in crates/layerpool/tests/access/durability.rs.
`uncommitted_revocation_outlasts_the_departure_of_its_origin` there is expected to fail.

**The departure, known as J3, is fixed since.** `leave` first commits the revocations that its node holds, and is refused if it cannot, also on a paused machine.
`machine_does_not_leave_with_an_uncommitted_revocation` in crates/layerpool/tests/cluster/access/finality.rs covers it. A removed machine now
[stores its notice](removed-machine-returns-after-recovery.md).
