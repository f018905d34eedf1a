# A stream had a gap of 1.35 s in `client-stalls`

Id: KB14. Status: fixed.

**Found by** a model-run `testbed cases --parallel 3` with seed 31300, where the limit is 1 s. Its logs were not kept.

**Trace.** Each condition ran once, on three cores with that seed, and no run is left out. The builds are those before and after [the change of priority](busy-session-starves-compute.md); the later one
also has the other fixes to the pipeline of that day.

| Beside the case | Longest gap before | After |
| --- | --- | --- |
| Nothing | 0.12 s | Not run |
| Two other cases at a time, as in the failed run | **1.10 s** | 0.23 s |
| Two bursts of six busy loops for 4 s, in the testbed's session | **2.25 s** | 0.27 s |
| The same loops in sessions of their own | 0.30 s | Not run |

**Cause.** The stalled client is not involved: the gap of 1.10 s hit three streams at once, 3 s after the requests and before that client's buffers were full.
All clusters of one testbed share a session. At nice 19, a compute thread got about 1% of a core beside any work at normal priority in it, such as that of the
testbed and of other clusters' nodes. The same load in other sessions, where only the throttle acts, stays under the limit. Which program ran in that second was not recorded.

**Fix.** Compute threads run at nice 5. The case, its limit and its seed are unchanged.

**Test.** `lowered_thread_keeps_a_share_beside_busy_threads_of_its_session`, and the case itself.
