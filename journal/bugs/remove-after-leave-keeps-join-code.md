# `remove` of a machine that had left kept the join code valid

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** The command said that the old join code no longer works, and a new machine joined with it.

**Cause.** A removed record matched, so that a removal could be repeated, and the repetition did nothing. But `leave` replaces no secret. The name was also resolved in a view that could be outdated.

**Fix.** The leader turns a departure into a removal, which replaces the secret once. The command passes a barrier before it resolves the name.

**Cost.** One more barrier for each `remove`.

**Test.** `removal_of_a_machine_that_has_left_replaces_the_join_code_once` in crates/layerpool/tests/cluster/access/departures.rs.
