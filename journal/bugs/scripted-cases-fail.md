# Scripted fault cases fail outside CI

Status: open. Only `quick-restart` has been run since the fixes that follow aaf55d4e, and it passes.

**Found by** model-run checks of aaf55d4e.

**How it showed.** On cores of their own, `busy-stage-owner` found no other chain within 60 s, and `faults-during-model-set` once kept 3 of 5 slots for over 240 s. On shared cores, `throttled-stage`, `repeated-lids`, `short-restart` and `faults-during-memory` missed their limits. Two clusters of `faults --during-changes` (seeds 42005 and 42007) did not finish in 45 minutes. With 1,000 nodes the leader exceeded its budget by 35 MB, and a slow machine was not replaced; on overloaded cores a live node of 260 was reported dead. No answer differed from the reference.

**Cause.** Mostly untraced. In `faults-during-memory`, an answer of 111 s held the memory that the next chain needed.

**Test.** The cases themselves, which CI does not run.
