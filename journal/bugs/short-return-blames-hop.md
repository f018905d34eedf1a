# A short return between two outages was taken for a failed hop

Id: s3-history 2 (J50). Status: fixed. A machine that is repeatedly cut off still earns its hop a penalty, since its link did fail.

**Found by** a model-run test of recorded histories.

**How it showed.** A stage was cut off or frozen for 7 s, back for up to 1.5 s, and away again. Running answers failed 18 s after the first
outage began, and a sound hop got a penalty. One outage of 26 s failed nothing.

**Cause.** A hop counted as failed 3 s after one sign of life from its next node, and a failed hop is awaited for only 10 s. The return was
such a sign, and the record of the fault outlasted the short time in which the chain was linked.
[An earlier fix](restart-after-freeze-blames-hop.md) covered only a second outage that closes the connection.

**Fix.** The hop fails only if the node reports again after those 3 s, or if gossip still lists it as alive after it has been silent for 6 s.
If it has been silent for 6 s and gossip suspects it, the record starts anew, so that its final return gets the usual 3 s to link.
A hop that its own stage reports as degraded is judged as before.

**Cost.** A failed hop is known one report later, which is 0.2 s, or 1.5 s while its node loads. A link that is so saturated that neither reports nor gossip
pass for 6 s counts as an absent node, which running answers await for 35 s instead of 10. A node that returns briefly twice, over 3 s apart
and without the chain linking for 5 s, can still be taken for a failed hop.

**An attempt at the remainder.** Starting the record anew after 3 s of silence, instead of 6, passes the three freezes and the rest of the simulator's tests. It was not kept:
a node behind a saturated link is silent and back in the same rhythm, its repair must start within 30 s, and the `slow-path` fault case was not run with it.

**The remainder's fix.** The two causes cannot be told apart in time, so the doubt no longer decides anything costly. Where a replacement would end answers, the 10 s
for a failed hop count from the latest return of a silent node, or from the start of the current fault. A saturated link under such answers is then awaited for up to
35 s. With a [standby](../standby-chains.md), the wait is short in either case.

**The penalty's fix.** The leader cannot tell the two causes apart, but the node can: a frozen process misses its own timers. Its reports count those suspensions, and a new count voids its earlier signs of life.
Deleting the whole record instead replaced the chain in 19 of 300 seeds, since gossip then had only 6 s from the start of the next freeze to suspect the node.

A model-run tester then showed on real processes that three freezes also count as three breaks of the link, which its stage reports. The leader ignores that report for 20 s after a suspension of either end.

**Tests.** `streams_outlast_two_freezes_with_a_short_return_between_them` and `streams_outlast_three_freezes_with_short_returns_between_them` in the simulator.
`three_freezes_with_short_returns_between_them_give_no_hop_a_penalty` covers the penalty. `repeated_freezes_of_a_stage_fail_no_path` covers the three breaks on real processes.
