# Two recoveries gave one epoch to two plans

Id: F16. Status: fixed.

Found by a model-run test of the control plane.

**Symptom.** Two machines ran `recover` one after the other, each while all others were off. Both committed epoch 1002, and a
random number chose the surviving history.

**Cause.** A recovery added a fixed 1,000 to the epoch, and generations of equal count were ordered at random.

**Fix.** The two machines share nothing but the time. The generation now starts with the Unix time, so the later recovery wins,
and epochs continue from the time in milliseconds. Both still exceed the known ones if a clock is wrong. What the earlier history
confirmed is merged.

**Rejected.** A gap that depends on the node's index: two recoveries on one machine reach another's range, and the later history
could have the lower epoch.

**Cost.** Plan numbers have 13 digits after a recovery. Machines without a clock behave as before.

**Test.** `later_of_two_recoveries_wins_and_repeats_no_epoch`.
