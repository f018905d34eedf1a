# `drain` and `leave` counted skipped pages as copied

Status: partly fixed: a successor that has not connected yet is neither awaited nor reported.

**Found by** a model's reading of the code.

**How it showed.** If the machine that took the layers could not store their pages, both commands succeeded without a word of that. After `leave`, those conversations were computed again.

**Cause.** A successor acknowledged a listing once it had handled each file, whether it had stored or skipped it. The command also dropped the result of its two minutes' wait.

**Fix.** The acknowledgement says whether a file was skipped or a listing truncated. Both commands then warn, and also after their timeout.

A model-run tester of that fix froze the successor's disk. Its idle connection was closed just before the timeout, and an absent successor counted as complete. One whose last connection ended during a copy now causes the warning too.
That change first made 5 of 9 healthy drains warn, since a follower often ends in the second between a copy and its acknowledgement. A listing now counts only after 10 s, so a reset within those is not reported. Nor are the skipped pages of a successor that has disconnected.
`pages_count_as_copied_if_the_successor_disconnects_directly_after_its_copy` shows that regression. A successor that had died during a copy also made every later `leave` warn. Only live ones count now.

**The remainder,** found by another model-run tester. A paused node is drained at once, so a `leave` within about 3 s of `pause` finds no successor, and exits without a warning. No fix was attempted.
`pages_do_not_count_as_copied_before_a_successor_has_connected` in crates/page-store/tests/store.rs is expected to fail.

**Rejected.** Waiting for skipped pages would delay every drain and Ctrl-C by two minutes beside a successor with a small disk, which never gets room. Pages may be computed again, so the commands still succeed.

**Cost.** One byte more in a message of the unreleased wire version 12. A successor whose plan was aborted during a copy causes a needless warning, until it connects again or the source restarts.

**Tests.** `drain_and_leave_warn_only_if_the_successor_has_skipped_pages` in crates/layerpool/tests/cluster/disks/copies.rs, and `skipped_page_does_not_count_as_copied` and `pages_do_not_count_as_copied_if_the_successor_disconnects_during_a_copy` in crates/page-store/tests/store.rs.
