# Status briefly names the wrong cause

Id: KB50, KB37 (the second part). Status: open.

**Found by** a model's review of earlier notes and of the journal.

**How it shows, and why.**

- A stage that stops without closing its connections is reported as a failed path. `update_paths` publishes the failed paths
  of every member that gossip still lists as alive. In the simulator this did not show for a killed process, in 24 seeds.
- Status warns of an upgraded peer's old version for two minutes. The warning ends only by `INCOMPATIBLE_PEER_LIFETIME`.
- After `share --stop` the listener is closed, so only a request that was open learns that sharing has ended.

**Why it is open.** No fix was built.

**Tests.** `stage_without_power_is_not_reported_as_a_failed_path` in the simulator and `version_warning_ends_when_the_upgraded_peer_connects`
in crates/transport/src/endpoint.rs, which are expected to fail. The third has none, since a closed port is what `share --stop` is for.
