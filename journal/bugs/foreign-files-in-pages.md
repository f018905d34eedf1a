# A node deleted a user's files below `pages`

Id: F1. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** `up --data-dir DIR`, where `DIR/pages` existed or was a link to another disk, removed every
subdirectory there, without a message. The first release had no page store, so an upgrade had the same effect.

**Cause.** The page store took every entry but the current generation for a cleared generation, and called
`remove_dir_all` on it. Any numeric name was a generation, and files there that did not parse were removed too.

**Fix.** The store deletes single files only, and only those whose directory and name are exactly what it would write.
A directory counts as a generation only while it holds such a file, and is removed only when empty.
The shard store had a milder form of the mistake: `HASH.bak` counted as a partial download and hid `HASH`.

**Cost.** None measured. Foreign files do not count against `--disk`.

**Test.** `foreign_files_survive_a_start_and_a_clearing` in crates/page-store/tests/store.rs.
