# `share --stop` missed the link of a machine that was off

Id: F9. Status: fixed.

**Found by** a model-run test of the operator's commands.

**Symptom.** After an upgrade, `share --stop` succeeded while the machine that had shared under the first release was off. That
machine returned, and its link served. A link that was created without a quorum had the same fault.

**Cause.** The command revoked the committed links, and such a link was committed only at its machine's next start.

**Fix.** Each `share --stop` also revokes a marker, an id derived from the number of earlier stops, which is stored, gossiped and
committed like any revocation. A node records the number of stops that preceded its link (0 for an earlier release's link),
and revokes the link when it finds that marker revoked. It checks that on a current state before it commits a link.

**Rejected.** Comparing times would depend on the machines' clocks. A counter in the committed state would need a quorum.

**Cost.** A link that a cut-off machine creates after a stop that it has not heard of ends when it reconnects. `share` fails if
it cannot store the number. Markers count among the 1,000 revoked keys that the state keeps, so a machine that is off for
500 stops can miss its own.

**Test.** `stop_ends_an_uncommitted_link_of_a_machine_that_is_off` in `crates/layerpool/tests/access/durability.rs`.
