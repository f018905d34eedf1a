# A removed machine's keys worked again

Status: fixed.

**Found by** a model-run tester of [that fix](removed-machine-keeps-its-keys.md), before any release had it.

**How it showed.** A machine left and was then removed; after a merge, its key was valid. `keys revoke NAME` of a suspended key could report success and change nothing, and `--keep-keys` could give one name two keys. The link of a voter that had left without a quorum stayed valid.

**Cause.** A merge took a departure and an expulsion for the same. The command took a suspended key for a revoked one, and chose among those by id. The state keeps a voter until it is replaced.

**Fix.** An expulsion outranks a departure. `keys revoke` also revokes the suspended matches, and `--keep-keys` revokes a key whose name has a successor. A stored departure suspends the machine's link. `remove` names all keys.

**Test.** `expulsion_outranks_a_departure_in_either_history` in crates/control/src/merge.rs; `suspended_key_that_is_revoked_or_replaced_is_not_restored` and `link_of_a_voter_that_leaves_without_a_quorum_ends_on_the_running_member` in crates/layerpool/tests/cluster/access/departures.rs.
