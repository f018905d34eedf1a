# Commands reported a failure and took effect, and two keys got one name

Id: F85. Status: fixed.

This entry covers `keys create`, `remove` and the dashboard's form. [Another](leave-confirmed-before-commit.md) covers `leave` and `approve`.

**Found by** model-run tests of the control plane and of the dashboard.

**Symptom.** Just after the loss of the quorum, `remove` and `keys create` failed, and took effect when it returned. A double
click created two keys with one name. The page gave up after 10 s and blamed the connection.

**Cause.** A leader without a quorum appended the command to its log. Names were checked only against the issuing node's view.

**Fix.** A command is sent only after a barrier has shown that the leader has a quorum. A timeout says either that the command was
not sent, or that its outcome is unknown. A key whose creation times out is revoked, so it cannot block its name. The leader
checks names and the number of keys. The page waits for the node's own timeout.

**Cost.** One more commit for each command.

**Tests.** `crates/control/src/simulation/commands.rs`.
