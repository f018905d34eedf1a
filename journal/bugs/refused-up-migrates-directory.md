# A refused `up` had already migrated an old data directory

Status: fixed.

**Found by** a model-run tester of the operator's tools, by reading.

**How it showed.** After an `up` that failed for its model or port, the earlier release could no longer open the directory, and the refused `--memory` was stored.

**Cause.** The checks needed the settings, which were read only after the migration.

**Fix.** They run under the directory's lock on settings that are converted in memory. The service's supervisor, which migrated too, reads them likewise.

**Test.** `refused_start_does_not_migrate_the_directory` in crates/layerpool/tests/cli/data_directory/upgrade.rs.
