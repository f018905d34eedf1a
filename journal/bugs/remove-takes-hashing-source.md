# `remove` took the only holder of the model while it hashed its file

Id: s3-operator-9. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** The source restarted and had to hash its file again, and the others had no second copies. `remove` of it succeeded without `--force` or a warning, and nothing
served until a `model set` elsewhere.

**Cause.** The check for last copies covered the shards that the machine announced, and a source announces none until it is open.

**Fix.** A machine that opens its stored source, or downloads, verifies or hashes one, counts as a holder of every shard. It is removed only if others confirm them all.

**Cost.** Such a machine needs `--force` if shards are missing elsewhere, even if its source would not supply them. A joined machine's own copy is covered only while it reports progress,
and not in the moment in which its samples are compared.

**Test.** `member_that_opens_a_source_may_hold_every_shard` in crates/layerpool/src/node/admin/last_copies.rs.
