# Restoring the only voter undid a revocation that no member had stored

Status: open while every other member is off, where no fix is possible. Fixed whenever another member runs. Known as G15.

**Found by** a model-run tester, from a limit in the manual.

**How it shows.** `keys revoke` exits with 0 on a sole voter, whose disk is then restored from a backup. The key works again.

**Cause.** A sole voter commits on its own disk.

**Fix.** `keys revoke` and `share --stop` wait until a second member has synced the commit, and exit with 1 if a running one has not within 20 s. Several voters
need no such wait. A restored voter gets the commit back from that member. If all others are off, `keys revoke` says what that means.

**Why the rest cannot be fixed.** Compare two runs. In one, the voter is backed up and restarted. In the other, it is backed up, revokes a key while all other
members are off, is restored and restarts. Afterward every disk has the same bytes in both runs, so any program treats the key alike in both. It would have to
refuse every key after every restart, or never confirm a revocation alone. The second also fails on a cluster of one machine, and keeps the owner of a pair from
ending the link of a stolen laptop with a command that succeeds. A record outside the data directory only moves the question to the backup of the whole disk.

**Cost.** One more write before the reply. A member that has just gone off delays it by about 5 s, and one that runs with a broken disk makes the command fail,
although the revocation is in force. Two new control messages.

**Tests.** `sole_voter_confirms_a_revocation_only_once_the_running_member_has_stored_it` in crates/layerpool/tests/cluster/access/finality.rs.
`revocation_while_every_other_member_is_off_outlasts_a_restore` there is expected to fail.

**A window of 3 s.** A restarted only voter that is a stage serves once all members that it knows have confirmed its state. If only a machine that joined after the backup has the revocation,
the key works until that one connects. Waiting 3 s for unknown members closed that window, but made every restart in a pair miss its limit.
`restored_only_voter_serves_no_revoked_key_before_a_newer_member_connects` is the expected failure.

**Also open.** A model-run tester found that `share --stop` lacks the warning that `keys revoke` prints in this state. That has no test.
