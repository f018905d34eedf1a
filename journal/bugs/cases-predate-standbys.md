# Scripted cases fail because they predate standby chains

Status: open. None of them runs in CI. Each ran once, and in the open ones every request completed and no answer was wrong.

| Case | Failure | Cause | State |
| --- | --- | --- | --- |
| `short-pause`, `short-cut-off` | "0 streams spanned the outage, expected 8" | A standby took over, and the requests completed before the stage returned | They run on two nodes, and pass. `standby-after-pause` is new |
| `quick-restart` | "the plan changed" | The late spare caused a plan that only lists standbys | It awaits that plan first, and passes |
| `short-restart` | As `short-pause` | Presumably a standby with fewer slots | **Fails** |
| The four `faults-during-*` | "the case needs a fault during the drain" | Presumably the streams moved, so that no drain was seen. A plan that only lists standbys also ends the case's wait | **Fail** |
| `faults-during-memory` | Also "epochs [1] assign 73041840 bytes to desktop-1, whose budget is 26821845" | Not traced. The case applies the lower budget once the epoch rises, so a plan that only lists standbys may have misled it | **Fails** |

A model-run second reading called the first row **weaker**: two nodes have one voter, so no case freezes the leader's stage across an election. Restore that with three nodes and streams
that start before the spare joins, as `unlisted-repair` does. The cases of changes need answers that cannot move, as after a change of context.

`cut-off-stage` has not been run since streams can move.
