# A node's memory grows during the soak

Status: open, and not traced.

**How it showed.** `testbed cases soak` on two cores had no replan, and none of 2,233 requests failed. One node's anonymous memory grew by 10.0 MB in the last 22 minutes; the limit is 4 MB.
No node exceeded its budget plus the overhead. Before standby chains, a run with 812 requests on four cores grew by 0.35 MB.

**What is known.** The number of page files on the stages is constant after three minutes. Stages then grow by up to 0.4 MB a minute, with and without the copies of segments.
Fragmented heaps of the disk threads are a guess. Releasing the free heap every 30 s showed no clear effect in seven minutes, and was not kept.
