# The default model's plans alternated between two stalled disks

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** The file systems of two large spares were frozen. A repair, or `model set`, tried them in turn, 120 s each, and never the three small healthy ones. After a pause of the stage, nothing served.

**Cause.** A stall excluded its node for 30 s, which is shorter than the next attempt.

**Fix.** A stall also excludes, for 15 s, the other nodes whose last plan has stalled. That ends before the new exclusion, so without healthy nodes they still take turns.

**Rejected.** An exclusion until a chain activates would also hold during an hour's load that then loses a machine.

**Cost.** Without healthy nodes, the attempt after a second stall starts 15 s later. Each stalled machine still takes one stall timeout, during which status says only that a plan loads. A new leader knows no earlier stalls.

**Tests.** `plan_after_two_stalls_avoids_both_machines` and `plan_after_two_stalls_returns_to_the_first_machine_without_another` in the simulator's `scenarios/lasting_faults.rs`.
