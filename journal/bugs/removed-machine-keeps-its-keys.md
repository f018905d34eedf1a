# Keys and machines that a removed machine admitted stay valid

Status: open.

**Found by** a model's review of the manual. Known as J33.

**How it showed.** After `layerpool remove`, a key that was created on that machine still works, and a machine that it admitted stays a member.

**Cause.** The state does not record who created a key or admitted a machine.

**Not attempted.** Revoking them would also lock out colleagues whose keys an administrator made on a laptop that is later retired, so the command would have to list them and ask.

**Test.** `removal_revokes_the_keys_that_the_machine_created` in crates/control/src/simulation/scenarios/forks.rs is an expected failure.
