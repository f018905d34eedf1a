# `share --stop` missed the link of a machine that was off

Id: F9. Status: fixed.

**Found by** a model-run test of the operator's commands.

**Symptom.** After an upgrade, `share --stop` succeeded while the machine that had shared under the first release was off. That
machine returned, and its link served. A link that was created without a quorum had the same fault.

**Cause.** The command revoked the committed links, and such a link was committed only at its machine's next start.

**Fix.** Each `share --stop` also revokes a marker, a random id with a fixed prefix, which is stored, gossiped and committed like
any revocation. A node records the markers that preceded its link (none for an earlier release's link), and revokes the link
when it finds another. It checks that on a current state before it commits a link.

**Failed attempt.** Markers were first numbered, and the number was tied to the link's key. A model-run test of that fix found that
two machines could revoke the same number, so that the second stop missed a link; that a key which the owner wrote to `api-key`
was revoked after any earlier stop; and that a restarted machine printed a link which a missed stop then ended.

**Rejected.** Comparing times would depend on the machines' clocks. A counter in the committed state would need a quorum.

**Cost.** `share` creates no link until a restarted node has confirmed its state, or if it cannot store the markers. A cut-off machine's
link can still end ([open](link-after-missed-stop-ends.md)). Markers count among the 1,000 revoked keys that the state keeps, so a
machine that is off for that many revocations can miss one.

**Tests.** In `crates/layerpool/tests/access/durability.rs`: `stop_ends_an_uncommitted_link_of_a_machine_that_is_off`,
`stop_ends_a_link_that_follows_an_uncommitted_stop`, `key_that_the_owner_chooses_for_a_link_outlasts_an_earlier_stop`,
`node_that_missed_a_stop_shares_only_after_it_has_confirmed_its_state`.
