# A slow layer makes a live stage drop its links

Id: KB8. Status: open.

**Found by** a model's calculation; it has never been observed.

**How it would show.** If one layer's batch takes over 60 s, the stage drops its chain links, and streams fail at the tenth break
without progress. On the 420 GB model, a late chunk of a 30,000-token prompt takes 25 s at the 6% share that a busy owner
leaves, so a core three times slower would exceed the limit.

**Cause.** `STALL_TIMEOUT` is a constant, and `is_stalled` sees only the start of a step, not its progress.

**Why it is open.** No fix was built. The compute pool would have to report progress within a step.

**No test.** The timeout uses the real clock, so a test needs a layer that computes for over a minute. One that backdates the
step's start cannot tell a slow layer from a hung one, and would still fail after a correct fix.
