# `approve` sent a join code that a removal had replaced

Id: upgrade-6. Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** A restarted member that had missed a `remove` printed "Admitted". The cluster then refused the new machine for good.

**Cause.** The command sent the secret of the member's stored state.

**Fix.** It first synchronizes that state with the leader.

**Cost.** `approve` fails without a leader, which could not have committed the admission either.

**Test.** `owner_commands::member_without_a_leader_approves_no_machine`.
