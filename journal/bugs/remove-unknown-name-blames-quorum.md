# `remove` of an unknown name without a quorum blamed the quorum

Status: fixed.

**Found by** a model-run tester of fixes, as a lead.

**How it showed.** The command waited 20 s, and did not say that no member has the name.

**Cause.** It looked for the name only after its view was current.

**Fix.** For a name that this node lacks, it waits 5 s for a leader, and then names both causes.

**Test.** `removal_of_an_unknown_name_without_a_quorum_names_that_cause` in crates/layerpool/tests/cluster/access/departures.rs.
