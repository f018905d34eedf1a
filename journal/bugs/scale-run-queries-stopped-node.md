# `testbed scale` ended at a refused status request

Id: none. Status: open, and not traced.

**Found by** a run of 1,000 nodes at 557e56d. After the repair of `one-death`, the node that the repair had replaced refused `GET /cluster/status`.
The testbed probably queried the node that it had killed. The later phases did not run, and no fix was tried. The last run that passed was at 8eee36c.

**No expected failure.** It was seen once.
