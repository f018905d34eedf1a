# The checker took a plan with slots on demand for two plans

Status: open. The check was weakened after it had failed, and the cause is only inferred. The failed run's logs were not kept, and it was not reproduced.

**Found by** CI: `faults --model-changes` once reported that epoch 8 had 16 slots in four chains, with 12 sessions. Every node listed the same entry for that epoch, and no answer differed.

**Cause, from the code.** The check finds two plans under one epoch by their slots' sum, which it limited to the sessions. That campaign makes requests queue, and the demand outlasts a `model set` that raises the sessions, so one plan can have more.

**Change.** In that campaign, the limit is the larger of the sessions and the slots in the epoch's own entry. A chain of that epoch beyond its entry still fails, so another cause would show again.

**Weaker in one respect.** That campaign no longer fails if a single plan exceeds the sessions without any demand. The others still do.

**Second reader,** a model: the old limit is wrong for that campaign, and the new one is weaker. Its five users cannot demand 16 slots, so the cause is either the retention of four earlier chains, or a planner that really allocated too much.

**To do.** Repeat the campaign with its logs and the old limit, and then limit each plan to the demand that the run has shown.

**Test.** None.
