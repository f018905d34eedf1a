# A failed link between two members of a group is neither named nor repaired

Status: fixed. Found at 92aaead9.

**Found by** a model-run test in network namespaces, in three of three runs.

**How it shows.** Form one group of four with `--placement`, and drop all packets between its first and third members, or its second and fourth.
The chain is `broken`, and status says only "Waiting for the machines of plan 2 to reconnect", with no warning. After a `model set SOURCE` the planner manages that chain and lists a standby, but had not used it after 82 s.
The running stream waited all that time, and completed correctly once the path returned. A new request got 503 after 58 s.

**Without the trigger.** With the same fault between the second and third members, which are neighbours in the ring, status names the path, and the standby served at the first sample, after 22 s.

**Cause.** `serve_stages` reported a `hop_fault` only for the link to the next stage, so the leader learned of no other link between members.

**Fix.** A stage reports the first fault among all of its outbound links. In the same scenario, status named the path and the standby served at the first sample, after 22 s.
`blocked_path_between_members_that_are_not_neighbors_is_named` tests it. The planner's `list_hops` still has only the ring's hops, which must change before it chooses groups.
