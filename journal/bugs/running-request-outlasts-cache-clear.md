# A request that runs during `cache clear` leaves its conversation in the cache

Status: open; no fix was tried. Known as the last part of H25.

**Found by** a model's review of the history.

**How it shows.** After the command, the prompt of an answer that was running still has `cached_tokens` in its own scope.

**Cause.** The command drops unused pages. A running session needs its own, and returns them to the cache when it ends.

**A likely fix.** Record the cache generation in each session, and neither keep nor store the pages of an earlier one.

**Test.** `prompt_of_a_request_that_runs_during_cache_clear_is_not_cached_afterward` in crates/layerpool/tests/cluster/access/finality.rs is expected to fail.
