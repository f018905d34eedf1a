# The only voter left with the only copy of a revocation

Status: partly fixed: for a sole voter. `voter_of_three_does_not_leave_with_the_last_copy_of_a_revocation` is an expected failure.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** One of two members was off. The other confirmed `keys revoke`, with the warning about its disk, and then ran `pause` and `leave`, after which it could not start again. After the recommended `recover`, the key worked on the first.

**Cause.** `leave` guarded only uncommitted revocations. A sole voter commits on its own disk.

**Fix.** If the state has any revocation or removal, a paused sole voter leaves only once another member has stored that state.

**A regression,** found by a model-run tester: a former voter that had been removed could no longer leave. It is now exempt (`former_only_voter_leaves_after_its_removal`).

**What remains.** Two of three voters can pause and leave, together or each while the other is off, with the only copies of a revocation that the third has missed. No fix was attempted: each takes the other for the remaining copy,
so a paused machine could never leave without a leader, which the manual allows.

**Cost.** The node does not know what an absent member has, so an old revocation also causes the refusal. The command names the remedies. Other commands that only this disk has, such as a new key, are still lost with it.

**Test.** `only_voter_does_not_leave_with_the_only_copy_of_a_revocation` in crates/layerpool/tests/cluster/access/finality.rs, which failed without the fix.
