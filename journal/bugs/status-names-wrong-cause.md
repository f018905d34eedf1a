# Status briefly names the wrong cause

Id: KB50, KB37 (the second part). Status: fixed, except for a closed port, which is the documented effect of `share --stop`.

**Found by** a model's review of earlier notes and of the journal.

**How it shows, and why.**

- A stage that stops without closing its connections is reported as a failed path. `update_paths` publishes the failed paths
  of every member that gossip still lists as alive. In the simulator this did not show for a killed process, in 24 seeds.
- Status warns of an upgraded peer's old version for two minutes. The warning ends only by `INCOMPATIBLE_PEER_LIFETIME`.
- After `share --stop` the listener is closed, so only a request that was open learns that sharing has ended.

**Fix.** A failed path is published once both ends have since reported or passed the check of another path, or after 8 s, by
when gossip has noticed a stop. A completed handshake ends the version warning for its address.

**Failed attempt.** Waiting for reports alone delayed the warning when the failed path was the one to the leader, which
`cut_between_the_leader_and_an_adjacent_stage_is_a_failed_path` showed.

**What remains.** A closed port is what `share --stop` is for, and it can name no reason.

**Cost.** A failed path between two machines that have no other peer is named up to 8 s later.

**Tests.** `stage_without_power_is_not_reported_as_a_failed_path` in the simulator, and `version_warning_ends_when_the_upgraded_peer_connects`.
