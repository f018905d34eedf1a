# The pause dialog omitted an outage

Status: fixed.

**Found by** a model's reading of [the remainders of status](operator-remainders.md).

**How it showed.** With a status that had neither an assessment nor a standby, the dialog offered a handover without a warning. That status was scripted; no run has caught the moment.

**Cause.** It took an empty `indispensable_nodes` for proof. The leader assesses that list between 2 and 60 s after a change, and not at all in a pool of over 32 machines.

**Fix.** The dialog warns unless the committed plan has a chain or a standby without the machine.

**Cost.** It also says "not known" where the others could hold the model, but no standby is listed yet.

**Test.** "a pause warns of an outage unless a standby is listed" in tests/clients/pages/dashboard.test.js.
