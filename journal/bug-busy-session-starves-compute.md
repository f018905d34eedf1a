# Programs in the node's session stall every stream

Id: F68. Status: open.

**Found by** a placement run (`busy-owner.md`), and again by a model-run test of recorded histories.

**How it shows.** While programs in the node's own session or cgroup fill its cores, its chain delivers about 1% of its tokens,
until they end or the layers have moved.

**Cause.** Compute threads run at nice 19, which has the weight 15 against 1,024. The throttle's floor of 6% only limits a thread,
and cannot get it more than the scheduler gives.

**Fix.** None was tried. An unprivileged thread cannot raise its priority again, so a fix has to start at a milder nice value or
replace starved threads. Both take time from the owner's programs, and need measurements.

**Avoid it** by running the node as a service, or in a session of its own.

**Test.** `lowered_thread_keeps_a_share_beside_busy_threads_of_its_session` is expected to fail. It shows the scheduler's share,
not a stream.
