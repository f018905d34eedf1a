# A change committed at the moment of a stage's return, and failed its streams

Id: none. Status: fixed.

**Found by** the simulation of faults during changes of plan, in 2 of its first 900 seeds.

**How it showed.** A stage was killed during `model set --sessions`, which aborted the pending chain. It returned after 20 s, within
the wait for running answers. The leader committed the change again at once, and the waiting streams failed.

**Cause.** A change waits while a returned stage reloads, but only once every stage has reported its shards. A new process answers
pings before that, so the chain was neither faulty nor reloading. A successor of a broken chain counts as its repair.

**Fix.** Until 60 s after the interruption, such a chain counts as reloading whatever its stages report, as a draining one does.

**Cost.** If the returned stage has lost its shards, the change waits for up to 60 s.

**Test.** `change_is_not_planned_again_while_streams_wait_for_a_returned_stage_that_fetches`, and seeds 301 and 661 of `change_faults.rs`.
