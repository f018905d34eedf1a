# `leave` beside `remove` lost the last copies of the model

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** While `leave` awaited a long answer, its successor was removed or lost. Both commands exited with 0, and no member had the weights. `remove` also
missed a model that was added while it verified the copies.

**Cause.** `leave` decided before its wait, and `remove` checked only the models that it had seen at its start.

**Fix.** Unless the machine is paused, `leave` commits through the check of `remove`. That check starts again after a command about a model.

**Cost.** The other machines read their copies before `leave` ends. A machine with the only copy of an added model must be paused first.

**Test.** `machine_does_not_leave_once_its_successor_is_lost` in crates/layerpool/tests/cluster/access/finality.rs. Only the tester's script covers the added model.
