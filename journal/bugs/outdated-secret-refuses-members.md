# A node that had missed a `remove` refused all newer members

Id: F13 and F65. Status: fixed.

Found by a model-run test of the control plane.

**Symptom.** A laptop that was off during a `remove` never rejoined through machines that had joined since, even with the current
join code. A creator restored from an early backup refused everyone, elected itself, and served revoked keys for good.

**Cause.** Both ends check admission. The newer member lists the outdated node, but the outdated node neither lists it nor knows
its secret. A stored rotated secret also overrode `--join`.

**Fix.** The state keeps the replaced secrets. A member recognizes which one a listed peer's token is of, and presents its own
token for that secret; it still accepts only the current one. The original secret, and any that an earlier release replaced, are
added by the nodes that hold them. A node dials the source of a datagram that it refused for its token, so that a sole voter finds
its members within its 3 s. A newly supplied join code that is not known to be replaced is in force until the state changes.

**Regressions,** found by a model-run test of this fix. A node stored the rotated secret in `cluster` before `control.redb` listed the
original one as replaced, so its second `up --join CODE` after an upgrade put the replaced code in force. That command also had to
rewrite `cluster`, and failed on a full disk. Now `replaced-secrets` gets a secret's hash before `cluster` loses it, `up` ignores
such a code, the replaced secret is written to `control.redb` at once, and a member only warns if it cannot store a new code.

**Rejected.** Sending all old tokens: the handshake's layout is fixed. Letting refused handshakes block a sole voter: any outsider
could stop it.

**Cost.** 16 bytes of state for each removal. Wire version 6 and storage format 3.

**Tests.** `node_that_missed_a_rotation_accepts_a_newer_member`, `node_that_missed_its_removal_learns_of_it_from_a_newer_member`,
`join_code_overrides_the_stored_secret_unless_it_is_known_to_be_replaced`, `node_that_missed_a_rotation_contacts_a_newer_member_that_pings_it`,
`disk_from_before_a_removal_rejoins_the_newer_members`, `restart_with_a_replaced_join_code_neither_uses_nor_stores_it`,
`replaced_join_secret_is_stored_without_a_leader`.
