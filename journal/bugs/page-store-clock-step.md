# After the clock was set back, a full page store kept no new conversation

Id: core-6. Status: fixed.

**Found by** a model-run test that stepped the wall clock back by an hour.

**How it showed.** With `--disk` full, a follow-up found 128 of 1,900 tokens cached instead of 1,856.

**Cause.** Pages are evicted by the wall time of their last use, so each new page sorted before all earlier ones. An
exception for pages from the future looked only at the first page in that order.

**Fix.** Whenever the index is used, pages from the future get times of a minute ago, in their order. The exception is gone.

**Cost.** One reading of the clock for each use of the index.

**Tests.** `pages_from_before_a_clock_step_make_room_for_new_ones` in crates/page-store/tests/store.rs.
