# `leave` reported an outcome that was not the committed one

Id: F11, and the `leave` and `approve` parts of F85. Status: fixed.

Found by a model-run test of suspected faults and one of the control plane.

**Symptom.** Behind a short partition, `leave` succeeded and the machine stayed a member, with a valid share key. With one lost
datagram, it failed although the machine had left. A removed machine answered `approve` with "Admitted".

**Cause.** The leader replied when it drafted the entry, and only once: members drop a removed node's datagrams.

**Fix.** The leader tells every removed node after the commit. A node that leaves also sends its command on a connection, and an
authenticated refusal of that handshake proves the removal too. `approve` is refused on a removed machine.

**Cost.** `leave` waits for one more round of writes.

**Tests.** `leave_succeeds_only_once_it_is_committed`, `lost_removal_notice_does_not_fail_leave`,
`disk_from_before_a_removal_rejoins_the_newer_members`.
