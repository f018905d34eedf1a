# A restarted first stage awaited a cut-off client's stream for only 5 s

Id: s3-history 5. Status: fixed by [leases](../stream-leases.md), which replaced the fix below, its cost and its remainder.

**Found by** a model-run test that drew short faults during planned changes.

**How it showed.** During a drain, or Ctrl-C on a needed stage, the first stage restarted while the client's node was cut off for 14 s. The drain ended,
or the node exited, and the stream failed with a retryable error. With a cut of 7 s, or without any one of the three events, it completed.

**Cause.** Only the first stage knows a chain's requests, and only in memory. A new process gave the routers 5 s to resume theirs, and then
reported that it had none. A router that falls silent on a running first stage gets 39 s. And while the first stage was away, an exiting node assumed that a dead
member has no request, so the first part of the fix alone still failed the tester's case.

**Fix.** The 5 s start again for as long as gossip lists a member as unreachable, up to the same 39 s, and meanwhile the stage counts one request. Members
that announced their exit are ignored. So are those that were dead when the stage loaded, unless the chain or one of its nodes was draining then.
An exiting node awaits a dead member for the first 39 s of the outage.

**Cost.** If a first stage restarts during a drain while any member is off, the drain lasts until 39 s after the load. So does one that follows a restart during which
another member failed. New requests wait meanwhile if the next chain needs the memory. While a member is off, Ctrl-C can last until 39 s after a busy first stage has stopped.

**What remains.** Gossip does not say since when a member is dead. Awaiting every dead member would delay each change within 39 s of a restart for as long
as one laptop is asleep, which is more common than the remaining case. A member that gossip takes over 5 s to suspect is also missed.

**Tests.** `interrupted_stage_finishes_the_stream_of_a_frozen_node_after_a_restart_of_the_first_stage`, and
`restarted_first_stage_of_a_draining_chain_awaits_a_router_that_is_cut_off_for_fourteen_seconds`. The latter once sent the stage the very signal that it was meant to test; now only time passes.
`interrupt_after_a_restart_of_the_first_stage_finishes_the_stream_of_a_node_that_was_already_dead` was the expected failure, and passes.
