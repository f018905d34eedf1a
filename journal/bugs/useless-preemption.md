# A preemption freed too few pages, and two requests stalled

Id: F76. Status: fixed.

**Found by** a model-run test of the cache. A user's small session was preempted for a request that needed a whole context. That request did not
start, and held the preempted one behind it until another answer ended.

**Cause.** The victim was chosen by its rows in flight and its age, never by its pages.

**Fix.** Among a user's sessions, the one that frees most of the missing pages goes first. A request is entitled only if the sessions that it may
preempt in turn free enough; otherwise it waits in the queue and nobody is preempted.

**Cost.** None.

**Test.** `session_is_preempted_only_if_that_frees_enough_pages`.
