# After a restore on Btrfs, a revocation on a full disk was lost at a restart

Id: upgrade-8 (Btrfs), a remainder of F10. Status: fixed.

Found by a model-run test of upgrades and backups. A data directory was restored with tar, and its disk filled later.
`keys revoke` without a quorum exited with 1, and the key worked again after a restart.

**Cause.** Btrfs overwrites a file in place only if it has the NOCOW flag, which tar does not restore. The restored spare
was kept, so writing it needed free space. Only `settings.json` was written again at the start.

**Fix.** `open_reserved_file` creates a new spare and writes the file again, so both have the flag. If the disk is already
full, it keeps both.

**Cost.** A few more small synced writes at each start.

**Test.** `restored_file_can_be_written_repeatedly_on_a_full_btrfs_disk` in crates/layerpool/tests/access/durability.rs (needs root).
