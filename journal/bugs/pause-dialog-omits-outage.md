# The pause dialog omitted an outage

Status: fixed. Known as a part of H57.

**Found by** a model-run tester of an earlier release.

**How it showed.** Just after a change of voters, the dialog offered a handover without a warning, although no other machine could hold the model.

**Cause.** It took an empty `indispensable_nodes` for proof. The leader assesses that list between 2 and 60 s after a change, and not at all in a pool of over 32 machines.

**Fix.** The dialog warns unless the committed plan has a chain or a standby without the machine.

**Cost.** It also says "not known" where the others could hold the model, but no standby is listed yet.

**Test.** "a pause warns of an outage unless a standby is listed" in tests/clients/pages/dashboard.test.js.
