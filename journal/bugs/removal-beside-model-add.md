# A removal took the only copy of a model that was added meanwhile

Status: fixed.

**Found by** a model-run tester, at 9a8a042d.

**How it showed.** `model add FILE` replaced a serving model on a voter while that machine was being removed without `--force`, or left. In 9 of 12 rounds both committed, and the name answered 503.

**Cause.** The check of the last copies was repeated after a model command only until the removal was sent. The leader then holds a removal until the voter is replaced, and compared only the number of removals.

**Fix.** The removal carries a hash of that number and of the revisions of all model commands. If it no longer matches, the check runs again.

**Cost.** None.

**Test.** `checked_removal_and_an_addition_from_that_machine_do_not_both_apply` in the simulator.
