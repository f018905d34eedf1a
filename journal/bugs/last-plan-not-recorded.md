# The testbed missed a plan that served just before a run ended

Status: fixed. The bug was the testbed's.

**Found by** CI: `corrupt-last-copy` once reported three requests of an epoch that was not committed.

**Cause.** The checker knows the plans that its observers have polled, every 100 ms. That case ends as soon as its last plan has answered one request on each node, which can precede the next poll.
The failed run's logs were not kept, so this is inferred from its three simultaneous requests and three recorded plans.

**Fix.** A run ends by reading each node's plans once more. A request's epoch must still be one that a node lists as committed. A second model reader found the check as strict.

**Test.** None is committed. With polls 7 s apart, the case reported the same violation in two of two runs without that last read, and passed two of two with it.
