# Status omitted a failed path of a slow node

Id: KB13. Status: fixed.

**Found by** a model-run `testbed cases` with seed 31300.

**How it showed.** In `slow-fetch` the repair began after 14 s, but after 30 s status named only one of the slow node's two paths.

**Cause.** The leader asks a path's first node to check it. A pending chain's hops are checked in the chain's direction, and the checks of a
suspect node kept that direction. So the request could go to the slow node, over the very path in question, and got no result. A path without a result
was dropped; after the repair no chain had that hop, and a node is suspected only once a minute. The other path was checked from its healthy end.
That run kept no log. The simulator shows the same symptom, and with that seed the slow node is the chain's first.

**Fix.** A suspect's paths are checked from the other end. A check that a suspect does not run is repeated at once in reverse, and a remote check times out after 8 s instead of over 20 s.

**A second cause.** With that fix the case failed one step later: `doctor` no longer named the paths. The saturated node had been declared dead for a few seconds, which
dropped them. A published failure now stays while an end is suspect, and in a cluster of up to 32 for 30 s after its death. The case then passed with that seed.

**Cost.** At most one more check for each path of a suspect. Status names a failed path for 30 s after one of its ends has really died.

**Tests.** `every_path_of_a_stage_that_cannot_fetch_is_published` and `failed_paths_stay_published_while_their_node_is_briefly_dead_in_gossip` in the control simulator.
