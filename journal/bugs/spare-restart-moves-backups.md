# A spare's restart moved its backups to another machine

Status: fixed.

**Found by** a model-run tester: a restart of under a second made a machine with a budget of 2 MB copy all 112 MB of pages.

**Cause.** Backups were assigned again as soon as their holder was absent or unmeasured. Only stages were exempt. A machine without layers may hold the second copies, and pages follow those.

**Fix.** A holder keeps its backups for the 30 s for which a standby awaits it, unless something else changes.

**Cost.** After a spare's loss, its second copies are replaced about 20 s later.

**Test.** `backups_of_a_spare_move_only_after_a_long_absence` in the simulator.
