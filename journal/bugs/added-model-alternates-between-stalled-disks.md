# An added model alternated between two stalled disks

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** The file systems of two idle machines were frozen. `model add` tried them in turn, 120 s each, and never one of the three healthy ones.

**Cause.** A failure excluded its machine for 60 s, which is shorter than one stalled attempt.

**Fix.** No failure expires while the model has a pending chain. If no other machine has room, the oldest expires as soon as the attempt has ended.

**Cost.** None. Each stalled machine still takes one stall timeout, during which status says that the model loads there.

**Test.** `stalled_transfers_try_each_machine_before_any_again`.
