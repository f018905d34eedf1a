# Commands on a stalled disk froze the whole node

Id: operator-3, core-2. Status: fixed.

**Found by** two model-run tests, of the operator's commands and of the core.

**Symptom.** While a stage's disk was frozen, two calls of `keys revoke`, `memory` or `resume` stopped its API, gossip and stage.
The second key stayed valid.

**Cause.** The settings were written under a blocking lock on the runtime's two threads, and changed only under that lock.
`share --stop` waited for its files before it revoked anything, while it held a lock that the ending of requests needed.

**Fix.** A change applies in memory first. The owner's commands wait for a blocking thread, for at most 10 s, and then fail and
say that the change is in force. Other writers of the settings hand their runtime thread over while they wait. `share --stop`
revokes while it writes, and a revocation ends requests without the listeners' lock.

**Cost.** A command fails on a disk that takes over 10 s for a sync. `model set` and `leave` still wait for the disk.

**Test.** `commands_on_a_stalled_disk_take_effect_and_leave_the_node_responsive` in `crates/layerpool/tests/access/durability.rs`.
