# The stage-failure cases allow 38 s for the error

Id: KB43. Status: the limit is necessary.

**Found by** a model's review of changed tests. `killed-stage` first required the error within 1 s, then 13 s, and now 38 s.

**Cause.** The product changed. Streams first failed at a break. They now wait for their chain, and fail when the leader gives it up after 35 s.

**Why 1 s is not restored.** `short-restart` kills a stage in the same way, starts it again after 30 s, and requires that no stream fails. For those
30 s the two cases are the same run, so no system can fail the streams of one and keep those of the other. Any limit under 30 s would require
failing answers that complete today.

| Promise | What the cases check |
| --- | --- |
| A stream completes or ends with an explicit error | Exactly the streams of the affected chains end with an error event |
| Streams are told within 1 s of a kill, or else 6 s | The original limits, on the `waiting` comment |
| They fail when the repair commits | A repair must commit, and the error follows within 1 s |
| The leader waits 35 s or half the oldest answer's age, plus a tenth of the transfer time | The error comes within detection, that wait and 2 s. The transfer time is not granted |

The 38 s are thus 1 + 35 + 2, and each term but the margin is a documented number. The test is unchanged.
