# Scripted cases failed because they predated standby chains

Status: fixed. Each failure was traced to the case, and none to the product. In every run, all requests completed and no answer was wrong.

## The budget violation of `faults-during-memory`

The checker reported "epochs [1] assign 73041840 bytes to desktop-1, whose budget is 26821845". Those bytes are the 24 layers of plan 1, which was committed before `memory` ran.
The case took "a higher epoch and no pending chain" for the end of the change, and applied the lower budget from then on. But its fault aborts the pending chain of plan 2. The old chain then
serves under epoch 2, with nothing pending, until plan 3 is committed: for 0.2 s in two recorded runs, and for 2.3 s in one of `faults-during-model-set`, whose checkpoint fell into that interval.
The old chain keeps its memory until a new plan fits, as `memory` is documented to do. The violation itself did not recur in one repetition.

The first guess, a plan that only lists standbys, was wrong: no recorded run had one at that point.

## Replacements

| Case | Why it failed | Now |
| --- | --- | --- |
| The four `faults-during-*` | The same condition ended the wait for the drain. Also, no chain drains when its streams can move | The second fault comes after the old chain has released its streams and before the new one serves, and a stream must be open then. The change ends when the serving chains show it. No chain that is added after `memory` may exceed the lower budget |
| `faults-during-context-change` | New | Streams cannot move to another context, so the second fault must hit a draining chain. `faults --during-changes` also draws this change |
| `short-restart` | Three of its four machines held a standby with fewer slots, on which the streams completed | `--placement` lists no standby. The limits are unchanged |
| `short-pause`, `short-cut-off` | The same, with a spare | They run on two nodes |
| `short-pause-beside-spare` and its variants | New, since those three lost the election and the ready spare | Three voters. The spare joins during the outage, with the model file, so a repair could serve at once but would end the streams. The leader's stage fails, and then another |
| `quick-restart` | The late spare caused a plan that only lists standbys | It awaits that plan first |

Each replacement passed its first run, with four clusters on four cores. A model-run second reading found them as strict or stricter. `cut-off-stage` passes unchanged.

The script for [a restart during a drain](restart-during-drain-deadlocks.md) changed the number of sessions, which no longer drains a chain. With a change of context instead, the chain drains, and
all eight restarts made progress.
