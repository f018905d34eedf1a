# A first start without the hub exited if the cache's disk was briefly full

Id: a remainder of F56. Status: fixed.

Found by a model-run test of connectors: "main.commit: No space left on device".

**Cause.** The write that pins the Hugging Face cache's commit was outside `retry_on_full_disk`.

**Fix.** It waits for space, as the write of the hub's file list does.

**Cost.** None.

**Test.** `first_start_without_the_hub_waits_for_space_in_the_cache` in crates/layerpool/tests/operations/hub_sources.rs (needs root).
