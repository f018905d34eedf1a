# A machine that woke from sleep trusted its state at once

Id: the lead on sleep and `Instant`. Status: fixed; not shown on a machine that really sleeps.

Found by a model-made review of the design.

**Symptom.** By reading: sleep stops the monotonic clock on Linux and macOS. On waking, no timeout has expired, so a gateway
accepts keys that were revoked meanwhile, and a former leader answers its own reports.

**Cause.** A node confirmed its state once for each process.

**Fix.** A minute of wall time between two runs of the control plane counts as a sleep. The node forgets the leader's replies,
gives up its leadership unless it is the only voter, and confirms its state as after a start. If it reaches nobody for 15 s it is
a node that is cut off, and serves as before.

**Limit.** A shorter sleep is treated as a partition. The control plane notices within a second of waking, usually before the
network is up.

**Cost.** After a sleep, or a step of the clock by a minute, requests with a key wait for the confirmation, and a leader is
elected again.

**Test.** `node_that_has_slept_confirms_its_state_again_or_is_taken_for_cut_off`.
