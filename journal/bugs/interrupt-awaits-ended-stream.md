# Ctrl-C waited 70 s, or 10 minutes, for a stream that had ended

Id: break2-chains 2. Status: fixed; [leases](../stream-leases.md) have replaced the fix below. Ctrl-C awaits a silent machine only if a client of that machine had a stream, for 60 s after the outage is detected. That is inherent, and in the manual.

**Found by** a model-run test of the fixes to exits and drains.

**How it showed.** The first stage stopped during a stream of its own client. Ctrl-C on a later stage then took 75 s, however
much later it came, or 10 minutes if the first stage had returned with too small a budget.

**Cause.** A regression of [the wait through an outage](interrupt-during-outage.md). A stage's record that the chain has
requests never expired, and the timeouts counted from Ctrl-C.

**Fix.** A stage records when it lost its link, and the timeouts count from then. Within them, the exiting node asks the other
members whether they have a request from before that time, and exits once none has. A member that does not answer is assumed to
have one, unless it announced its termination, or is dead and its machine refuses connections, which shows that it has no process. After 39 s, the only
dead member that counts is the first stage. `leave` shares this code.

**Cost.** A new query between nodes. If the members do not all answer within 0.5 s, only the timeouts apply. A firewall that rejects all of the first stage's
traffic, instead of dropping it, looks like a killed process, so the exit no longer awaits that node's own clients.

**What remains.** A machine without power sends nothing, exactly like one that is frozen or cut off, whose own clients' streams must outlast 30 s of that.
So it is awaited until 70 s after the outage began.

**Rejected.** Taking a closed link for the end of the first stage's process. A running node closes its links too, after each outage,
and if it then freezes, the exit would fail its clients' streams. The wait costs time only, and a second Ctrl-C ends it.

**Tests.** `interrupted_stage_does_not_wait_for_a_stream_that_ended_with_the_first_stage` and
`interrupted_stage_does_not_wait_for_a_stream_that_ended_with_a_killed_first_stage`. `interrupted_stage_waits_for_a_stream_whose_first_stage_is_frozen` requires the remaining wait.
