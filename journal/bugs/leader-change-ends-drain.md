# A change of leader ended the answers of a draining chain

Id: s4-core 3. Status: fixed.

Found by a model-run test of the core.

**Symptom.** The first stage of a draining chain was frozen for 29 s, and the leader changed after 18 s. The new leader removed the chain
at once, and its streams failed. An active chain was replaced likewise if the outage began while there was no quorum.

**Cause.** Followers date an outage by the chain's `is_broken`, which no draining chain has, and which nobody commits without a quorum.
The new leader dated the outage at its election. The first stage's last sample was then over 13 s old, and had expired.

**Fix.** A leader to which the first stage has never reported accepts its last sample for 73 s.

**Cost.** Such a leader starts the wait again, so a change that needs a dead stage's chain to end can wait up to 60 s longer.
A first stage that restarts and loses its answers sends no empty sample. If it fails again within 73 s, and the leader changes too, it is awaited for nothing.

**Tests.** `new_leader_awaits_the_first_stage_of_a_draining_chain` and `leader_elected_after_a_quorum_loss_awaits_the_first_stage`.
