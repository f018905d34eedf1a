# Key files that the owner wrote stayed readable by every user

Id: F57. Status: fixed.

**Found by** a model-run test of access control.

**Symptom.** `admin-key` and `api-key`, written before the start under umask 022, kept the mode 644 without a warning.

**Cause.** The node set the mode only on files that it wrote.

**Fix.** At its start a node removes the access of other users from both key files, and from `cluster`, `identity`,
`control.redb` and `service-environment.json`, which a restored backup exposes in the same way. It warns if it cannot, or if the
file is a link, whose target other programs may need.

**Cost.** Another account that read these files loses access.

**Test.** `node_restricts_its_secrets_and_changes_no_file_of_the_user` in `crates/layerpool/tests/access/durability.rs`.
