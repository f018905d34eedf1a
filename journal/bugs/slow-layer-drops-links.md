# A slow layer made a live stage drop its links

Id: KB8. Status: fixed.

**Found by** a model's calculation; it has never been observed.

**How it would show.** If one layer's batch took over 60 s, the stage dropped its chain links, and streams failed at the tenth break
without progress. On the 420 GB model, a late chunk of a 30,000-token prompt takes 25 s at the 6% share that a busy owner
leaves, so a core three times slower would have exceeded the limit.

**Cause.** `is_stalled` saw only the start of a step, not its progress.

**Fix.** Each compute thread counts the tasks that it completes, and `StallDetector` reports a stall only after 60 s in which a step completed none.
A task is a block of one matrix product, or the attention of at most 96 queries, so the timeout no longer depends on the size of a batch.
A thread that hangs in a task is still detected, since the others run out of tasks at the end of that phase.

**Cost.** One store to a thread's own cache line for each task. A hang is detected up to 2 s later, because the counts are first read 1 s into a step.

**Tests.** `step_of_any_duration_is_stalled_only_while_it_completes_no_task` gives the detector a real pool and a simulated clock.
`tasks_are_counted_before_their_phase_ends` covers foreground and background phases. No test runs a layer for a real minute.
