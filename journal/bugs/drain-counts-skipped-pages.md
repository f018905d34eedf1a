# `drain` and `leave` counted skipped pages as copied

Status: fixed.

**Found by** a model's reading of the code, and then by two model-run testers.

**How it showed.** Both commands succeeded without a warning if the machine that took the layers could not store their pages, had disconnected, or had not connected yet. A paused node is drained at once, so a `leave` within about 3 s of `pause` always hit the last case. After `leave`, those conversations were computed again.

**Cause.** A successor acknowledged a listing once it had handled each file, whether it had stored or skipped it. The source also inferred its successors from their connections, so a successor without one did not exist.

**Fix.** The acknowledgement says whether a file was skipped or a listing truncated. The source derives its successors from the committed chains, with the function by which they choose their sources (`list_earlier_holders`). A paused node first waits up to 10 s for the plan that moves its layers, unless the pool lacks the memory or the voters lack a quorum. The commands warn if there is no such plan, if a successor has skipped a page or has no connection for 15 s, and after their two minutes' timeout.

**Tried first.** Any successor whose last connection had ended during a copy caused the warning. That made 5 of 9 healthy drains warn, since a follower often ends in the second between a copy and its acknowledgement. A delay of 10 s and a check of the successor's liveness corrected that, and missed resets within the delay. Knowing the successors replaces all three rules.

**Rejected.** Waiting for skipped pages would delay every drain and Ctrl-C by two minutes beside a successor with a small disk, which never gets room. Pages may be computed again, so the commands still succeed.

**Tests.** `drain_and_leave_warn_only_if_the_successor_has_skipped_pages` in crates/layerpool/tests/cluster/disks/copies.rs, and `skipped_page_does_not_count_as_copied` and the three tests whose names contain `count_as_copied` in crates/page-store/tests/store.rs.
