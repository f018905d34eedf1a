# A node overwrote its user's files

Id: F21. Status: fixed.

**Found by** a model-run test that read the code for ways to lose data.

**Symptom.** The second `share --stop` overwrote the target of a linked `api-key`. `up` emptied a file named `lock`, consumed
`settings.json.previous`, and restored an administration key that its owner had renamed to `admin-key.previous`.

**Cause.** A replaced file became the spare for the next write, even if it was a link. The exchange used the names `NAME.spare`
and `NAME.previous`, and took the latter for the trace of a crash. The lock was opened with truncation.

**Fix.** The spare is `.NAME.layerpool-spare`, and is written only if it is a regular file with one link. One rename replaces
`NAME`, so it never is missing and nothing is restored. The replaced file is reused only if it has no other link and the disk has
no space for a new spare. The lock is opened without truncation.

**Cost.** The `NAME.spare` files of the previous release stay, since nothing tells them from a user's. A node that is upgraded on
a full disk has no spares until there is space. If the previous release was killed between two renames of an exchange, its
`NAME.previous` must be renamed by hand.

**Tests.** `node_restricts_its_secrets_and_changes_no_file_of_the_user` in `crates/layerpool/tests/access/durability.rs`, and the
tests in `crates/platform/src/reserved_file.rs`.
