# A repair gave the layers to the node whose compute thread hung

Id: s3-history-4. Status: fixed.

Found by a model-run test of recorded histories.

**Symptom.** A stage's compute thread was stopped with ptrace. The stall was detected after 62 s, but the repair chose that node
again, and nothing served for 193 s beside two idle machines. Status blamed a path.

**Cause.** A stalled node dropped its links and still reported its layers as loaded, so the leader saw only a failed hop.

**Fix.** After two checks 2 s apart, a stalled node gives up each chain and refuses it with that reason, until it computes again.

**Cost.** A node that recovers from a stall loads its layers again.

**Between two steps** (J48), a thread that hung was not detected, because only a step started the timeout. Each command to the thread now starts it too, at the cost of one uncontended lock.

A single node could still be [blamed for its hop to itself](stalled-node-blames-own-hop.md).

**Tests.** `one_failed_check_is_no_stall` covers the checks, and `thread_that_hangs_outside_a_step_is_stalled_until_it_continues` that timeout. No test in the suites stops a thread for a minute; the tester's
script showed the rest.
