# Shards that were unreachable for a second were forgotten

Id: upgrade-5 (a regression). Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** `shards/` was absent for 3 s, as on a reconnected drive. The next load found no shards, although all were intact on disk.

**Cause.** The check of each second dropped a missing file from the index, and only a start looked for files.

**Fix.** The store remembers missing files, and indexes each again when it returns. It is verified first (returning-shard-deleted.md). A read that finds no file no longer
tries to delete it, which could have hit a file that had just returned.

**Cost.** One `stat` a second for each missing file.

**Test.** `files_count_again_when_their_directory_returns` in crates/store/tests/exchange/copies.rs.
