# Two scripted cases fail because they predate standby chains

Status: open. Neither runs in CI, and no answer was wrong in either. Each ran once.

| Case | Failure | Cause | Proposed change, not run |
| --- | --- | --- | --- |
| `short-pause` | "0 streams spanned the outage, expected 8" | A standby took over, and all 18 requests completed before the stage returned | Run it on two nodes, where the same chain must return, and add a pause to the `standby-after-*` cases. `short-cut-off` has the same script, and was not run |
| `quick-restart` | "the plan changed" | The late spare caused a plan that only lists standbys. It was noticed after the second restart | Compare the chains, and require that the epoch does not fall. Reading the first status just after the spare joins would not suffice |

`faults-during-*`, `short-restart`, `paused-stage` and `cut-off-stage` have not been run since streams can move.
