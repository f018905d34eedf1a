# `leave` relied on a holder whose manifest file was gone

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** The files below a running node's `shards/` were deleted, or its manifest damaged. It fetched all shards again, the source left with exit status 0, and after a restart nothing served. After `rm -r shards`, the node stored nothing until a restart.

**Cause.** A manifest was written once, and a confirmation used the copy in memory. A missing directory was awaited without a timeout.

**Fix.** A confirmation also verifies the manifest's file, and writes it again if needed. A current model's deleted manifest is written within a second, and a missing directory is created after 60 s.

**Test.** `deleted_manifest_is_written_again_and_a_damaged_one_before_a_confirmation` in crates/store/tests/exchange/copies.rs, and `deleted_directory_is_created_again_after_its_timeout`.
