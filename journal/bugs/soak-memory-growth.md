# A node's memory grew during the soak

Status: fixed, by the exit of idle threads below and the [limit on heap arenas](leader-keeps-free-heap.md). Known as J30.

**How it showed.** `testbed cases soak` on two cores had no replan, and none of 2,233 requests failed. One node's anonymous memory grew by 10.0 MB in the last 22 minutes; the limit is 4 MB.
Before standby chains, a run with 812 requests on four cores grew by 0.35 MB.

**Cause.** Nothing leaked: under heaptrack, a stage's live heap grew by 0.4 MB in ten minutes, mostly one page buffer. The source's first uploads started 28 blocking threads.
tokio wakes idle threads in turn, so a few tasks a second kept each below its idle timeout of 10 s. With the 12 disk threads, glibc had 48 arenas, which held 22 MB for 10 MB of allocations,
and each grew slowly to its own peak.

**Fix.** Idle blocking threads and disk threads exit after 1.2 s. With 0.25 s, an idle node started a thread every second. That node then has 20 to 25 threads instead of 46.

**Not chosen at first.** `malloc_trim` returned only 1.6 MB. Fewer arenas let a preempted low-priority thread hold a lock that the network threads need.

**Test.** One run of the unchanged case, with 0.25 s for the blocking threads, had 2,989 requests, and its largest growth was 3.4 MB. That run still failed, because the leader changed while 1,000 other nodes ran on the same machine and disk.
With the shipped 1.2 s and without the limit on arenas, 59ac47d4 on three cores of a busy machine grew by 13 MB and changed its plan once. That replan was not traced.

At 910bf054 the unchanged case passed its one run, on four cores that nothing else used, of a busy machine: 7,530 requests equalled the reference, none failed, the plan never changed, and the largest growth was 1.6 MB.
