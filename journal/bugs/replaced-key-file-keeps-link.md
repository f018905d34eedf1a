# Replacing the file `api-key` left the former key valid

Status: fixed. Known as H24.

**Found by** a model's review of the history.

**How it showed.** The manual tells owners to write keys to that file. The link's former key stayed valid on every node.

**Cause.** An earlier rule revoked every link whose key was not in the file. It was removed because [a restore ended a link](restored-node-revokes-link.md).

**Fix.** The settings name the key that the file had. A restored backup has both files, so they differ only after a replacement. The node then waits for the current
state, commits the link with the new key and revokes the former one, unless a stop has ended the link meanwhile.

**Cost.** It takes effect at the next start, and needs a quorum. A new field in `settings.json`, which the first start of this release fills in.

**Test.** `replaced_key_file_revokes_the_former_key_of_the_link` in crates/layerpool/tests/cluster/access/finality.rs.

**At the first start.** A tester replaced the file before the upgrade's restart, when no former key is recorded, and that key stayed valid. Now a key that the state lacks replaces the node's links then too.
The test is `key_file_that_is_replaced_before_the_upgrade_revokes_the_former_key`.
