# Scripted fault cases fail outside CI

Status: partly fixed. The three cases at the end pass on cores of their own, two of them [after a fix](../one-lifecycle.md#real-processes). `throttled-stage` may still fail on a busy machine, and the slow machine among 1,000 nodes [cannot be told from the others on shared cores](../thousand-nodes.md#the-slow-machine).

**Found by** model-run checks of aaf55d4e.

**How it showed.** On cores of their own, `busy-stage-owner` found no other chain within 60 s, and `faults-during-model-set` once kept 3 of 5 slots for over 240 s. On shared cores, `throttled-stage`, `repeated-lids`, `short-restart` and `faults-during-memory` missed their limits. Two clusters of `faults --during-changes` (seeds 42005 and 42007) did not finish in 45 minutes. With 1,000 nodes the leader exceeded its budget by 35 MB, and a slow machine was not replaced; on overloaded cores a live node of 260 was reported dead. No answer differed from the reference.

**At 9a8a042d,** on four cores of a busy machine, `busy-stage-owner`, `faults-during-model-set` and `faults-during-memory` passed their one run each. `throttled-stage` passed one of three.

| Failure | Cause |
| --- | --- |
| A slow stage is not replaced within 60 s | The throttled stage measures 24 to 36% of the other's speed, near the limit of 40%, and each sample above it removed three times its duration from the evidence. That is inferred from the warnings and reproduced in the simulator. The limit is now 55% once status names the stage. [A second cause](slow-stage-awaits-answers.md) was found by a tester |
| 212 chunks/s after the replacement, against 393 | Untraced. The rate also halved and doubled within the unchanged plan, which suggests the machine's other load |
| 3 of 5 slots after two faults of one machine | Not reproduced. By the code, it is [the penalty for repeated failures](failure-penalty.md) |
| An answer of 111 s held the memory of the next chain | After 60 s, [a suitable standby now takes it](simulator-seeds-outlast-limits.md) |

**Tests.** `named_stage_whose_speed_varies_around_the_threshold_is_replaced_within_a_minute` in the simulator, and the cases themselves, which CI does not run.

**The other cases after 9a8a042d,** with development builds. `short-restart` passed, and `repeated-lids` did after [a fix of status](wireless-takeover-too-slow.md). So did the rest, mostly in one run.
Those runs left out `busy-stage-owner`, `throttled-stage`, `faults-during-model-set` and `faults-during-memory`, the soak, and six cases that CI runs.
`faults --during-changes` with 25 faults passed on `wireless` with seed 42005 in 22 minutes, and on `pair` with 42007 in 19. The earlier command was not recorded, so those topologies are inferred from the default order.

**At f88d43b1,** on a busy machine, 45 of the 48 cases outside CI passed. The others were not repeated, and have neither a fix nor an expected failure.

| Case | Cores | Failure |
| --- | --- | --- |
| `repeated-lids` | 3 | All streams moved, but one waited 8.10 s, against 8 s. Not traced |
| `short-power-loss` | 3 | A stream resumed 5.38 s after the stage's return, against 3 s. Half a second after that return, the leader committed a standby with three of six slots, and all six were back 6 s later |
| `throttled-stage` | 4 | Status did not name the stage within 20 s. Not traced |

**With experts on disk,** on four cores of their own, `throttled-stage` passed (named after 12.2 s, replaced after 46.5 s) and so did `repeated-lids` (5.80 s).
`short-power-loss` failed no request, but ended on another plan. It assumes that no standby has all slots, and three of its machines now hold one with experts on disk; that cause is inferred from other runs of its fleet.
The case now forces its placement, as `short-restart` does, with the same limits, and passed its one run (1.96 s).
