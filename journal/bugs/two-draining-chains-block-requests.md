# Two draining chains on the same machines blocked new requests

Status: fixed.

**Found by** seed 1000375 of the simulator.

**How it showed.** A cut-off stage returned just as its standby activated, so both chains ran. A change of model then drained both, and nothing served until the long answer had ended.

**Cause.** A draining chain takes requests again after 60 s only if no other loaded chain shares its machines. Each of the two excluded the other.

**Fix.** A draining chain that runs beside it does not count, since the two evidently fit together.

**Test.** `one_of_two_draining_chains_that_share_machines_is_reactivated`.
