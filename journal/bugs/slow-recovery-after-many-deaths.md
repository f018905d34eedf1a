# All slots took 74.8 s to return after 100 deaths

Id: KB30. Status: open as a missed target; traced. A later run, on a disk that filled up, took the whole promised 90 s.

**Found by** a model-run `testbed scale`. Earlier runs took 29 to 48 s.

**Trace.** From the leader's log, in one run each of `testbed scale --nodes N --phases one-death,mass-death` on seven cores of a busy machine:

| Seconds after a tenth of the nodes died | 280 nodes | 380 nodes |
| --- | --- | --- |
| Most repairs are committed | 15 | 13 |
| The last repair is committed, after [the wait of 35 s](../wait-or-replace.md) for running answers | 39 | 40 |
| It serves | 48 | 43 |
| One restoration has brought back the slots that the repairs gave up | 51 | 52 |

**Cause.** Besides the wait, restorations take the time. They run one at a time, and each first waits up to 2 s for arrivals and 6 s for its hops, and then loads: 9 s in the second run.
The leader's log of a run with 1,000 nodes, in which all slots served after 66.9 s, shows the same steps: five plans of repairs within 26 s,
and 16 s after the last of them one restoration. The log of the run of 74.8 s was not kept.

**Why it is open.** No step hung, and no promise is broken. Proposing several restorations at once would shorten it, and was not built.

**Test.** No expected failure. The 74.8 s were seen with 1,000 real nodes, and are within the promise, so a test would have no
limit to assert. The control simulator has six sessions, which never give the many chains whose restorations
would queue. `crates/layerpool/tests/scale.rs` requires that all slots return after a tenth of 100 nodes have died.
