# The `remove` that `leave` recommended expelled another machine of the same name

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** Of two machines named `ubuntu`, one left without a confirmation. The printed `layerpool remove ubuntu` expelled the other, with exit status 0.

**Cause.** The advice had the bare name, and a name selects a removed machine only if no member has it. The name with a suffix, which status had shown, no longer matched after the removal.

**Fix.** Every such advice has the machine's id, and `NAME-ID` matches a removed machine too.

**Test.** `command_that_leave_recommends_spares_another_machine_of_the_same_name` in crates/layerpool/tests/cluster/access/departures.rs.
