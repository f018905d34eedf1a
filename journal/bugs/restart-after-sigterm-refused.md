# `kill PID; layerpool up` was refused, and then no node ran

Id: break2-chains 1. Status: fixed.

**Found by** a model-run test of the fixes to exits and drains.

**How it showed.** A node that started within 0.3 s of SIGTERM to its predecessor exited with "another layerpool process uses".
The predecessor then exited too.

**Cause.** A regression: [the announcement of SIGTERM](young-answer-fails-at-restart.md) keeps the process, and its lock on the
data directory, for 0.3 s. The lock was tried once.

**Fix.** `up` tries the lock for 5 s. The kernel closes the predecessor's ports together with the lock.

**Cost.** A second `up` on the directory of a running node gets its error after 5 s.

**Test.** `node_starts_while_its_terminated_predecessor_still_runs`.
