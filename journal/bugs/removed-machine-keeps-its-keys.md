# Keys and machines that a removed machine admitted stay valid

Status: partly fixed: for keys that this release creates. No fix is possible for machines and for earlier keys.

**Found by** a model's review of the manual. Known as J33.

**How it showed.** After `layerpool remove`, a key that was created on that machine still worked, and a machine that it admitted stays a member.

**Cause.** The state did not record who created a key or admitted a machine.

**Fix.** A personal key records its node, and is invalid while that node is expelled. That follows from the state, so it takes effect in the removal's own commit, and also after a merge. `leave` keeps the keys.

**Why not a revocation.** The command is the same for a stolen laptop and for the administrator's broken workstation, and a revocation would lock out the staff for good. So `remove` names the keys,
and `remove NODE --keep-keys`, at once or later, makes the issuing node their origin. A revoked key stays revoked.

**What remains.** No state has the creator of an earlier release's key. And every member prints the same join code, from which a newcomer derives its token, so two newcomers that different members invited send
the same bytes. A code for each member would not help: the holder of a machine has the cluster's secret, which stored codes must keep matching, and can make any member's code. `layerpool status` lists the machines.

**Cost.** A script that removes the machine on which keys were created needs `--keep-keys`. A new optional field in `control.redb`.

**Tests.** `keys_of_a_removed_machine_stop_working_unless_they_are_kept` in crates/layerpool/tests/cluster/access/departures.rs. `removal_also_expels_the_machines_that_the_machine_invited` there, and
`key_without_a_recorded_origin_ends_with_the_machine_that_created_it` in the simulator, are expected failures.
