# `testbed scale` ended at a refused status request

Id: none. Status: a race in the testbed gives this symptom, and is fixed. The run's logs are gone, so an exit of that node cannot be excluded.

**Found by** a run of 1,000 nodes at 557e56d, beside compilers. After the repair of `one-death`, the node that the repair had replaced refused `GET /cluster/status`.

**The first guess was wrong.** The testbed cannot query a node that it has killed: it observes through untouched nodes, and lists only started ones.
The one request to a touched node comes after its restart, in `wait_for_agreement`. Before that, the testbed waited only until one random
observer listed every member as alive. That does not show that the node's API listens, for two reasons:

1. A node gossips first, starts its other services, and binds the API last.
2. An observer that missed the rumors still lists the old process as alive. Among 1,000 nodes the last can take 14 s to hear of a death.

**Reproduction,** with the executables of 574afca and a wrapper that disturbs only restarts:

| The restart | Nodes | Result |
| --- | --- | --- |
| Sleeps 3 s before the process starts, to provoke the second reason | 100; 250 | Passed 20 and 14 times. Every observer had heard of the death |
| Sleeps 3 s in the `bind` of the API's port | 20 | `GET /cluster/status on desktop-7: Connection refused`, right after the repair's line, at the first attempt |

No restarted node exited in those 34 restarts. The product promises no order between gossip and its API, so the test was wrong.

**The fix.** `restart_nodes` waits until each restarted node answers, as the fault harness always has. The 20 s for agreement and the 240 s for recovery
still count from the start of the processes. A phase that fails now checks the processes first, so an exit is reported with the node's log instead of as a refused request.
The delayed `bind` passes with this.
A restart that exits at once fails the run, and shows its log.
