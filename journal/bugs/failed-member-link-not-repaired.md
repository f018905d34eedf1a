# A failed link between two members of a group is neither named nor repaired

Status: open at 92aaead9.

**Found by** a model-run test in network namespaces, in three of three runs.

**How it shows.** Form one group of four with `--placement`, and drop all packets between its first and third members, or its second and fourth.
The chain is `broken`, and status says only "Waiting for the machines of plan 2 to reconnect", with no warning. After a `model set SOURCE` the planner manages that chain and lists a standby, but had not used it after 82 s.
The running stream waited all that time, and completed correctly once the path returned. A new request got 503 after 58 s.

**Without the trigger.** With the same fault between the second and third members, which are neighbours in the ring, status names the path, and the standby served at the first sample, after 22 s.

**Probable cause,** from reading: `serve_stages` reports a `hop_fault` only for the link to the next stage, so the leader learns of no other link between members.
