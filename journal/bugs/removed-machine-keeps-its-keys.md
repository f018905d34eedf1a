# Keys and machines that a removed machine admitted stay valid

Status: open.

**Found by** a model's review of the manual. Known as J33.

**How it showed.** After `layerpool remove`, a key that was created on that machine still works, and a machine that it admitted stays a member.

**Cause.** The state does not record who created a key or admitted a machine.

**Why recording that would not fix it.** Nothing was built, for these reasons.

- A machine joins with a token derived from the cluster's one join secret, which every member has and which any member accepts. Whoever held the removed machine can therefore have admitted further identities that nothing links to it, and have created keys from those.
- A key that was created there is usually a colleague's. The state and the command are the same for a stolen laptop and for the administrator's broken workstation, and a revocation is permanent. Revoking would undo confirmed commands and lock out the staff, against the manual of every release.

Only the operator can tell which members and keys are wanted. `layerpool status` and `layerpool keys list` show them.

**Test.** `removal_revokes_the_keys_that_the_machine_created` in crates/control/src/simulation/scenarios/forks.rs is an expected failure.
