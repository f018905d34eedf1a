# Root's first start after an upgrade locked out the data directory's owner

Id: s3-break-store-1 (a regression). Status: fixed.

**Found by** a model-run test of recent changes to the store and the model's source.

**How it showed.** A user's node was upgraded and first started by root. The user's next start failed with `revoked-keys: Permission denied`.

**Cause.** A state file [kept the owner](start-by-root-locks-out-owner.md) only of a file that it replaced, and `revoked-keys` is new in this release.

**Fix.** A new private state file, and its spare, get the owner and group of their directory.

**Cost.** That owner can read the secrets that root's node creates there, as was already possible by creating the files first. New shards and subdirectories still belong to root.

**Test.** `file_that_root_creates_gets_the_owner_of_its_directory` in crates/platform, which needs root.
