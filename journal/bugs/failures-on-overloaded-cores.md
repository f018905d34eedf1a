# Four checks failed on overloaded cores

Id: KB13 and KB14 again, and two new ones. Status: the comment and the gap are documented limits. The fetch has a likely cause. The warning is open, with two causes that have expected failures in the simulator.

**Found by** `testbed cases` and a model-run recorded history at 1229260, beside other long runs and compilers, with load averages of 40 to 136 on 32 cores. The load is a likely cause, not a shown one.

| Check | Failure |
| --- | --- |
| `quick-restart` | A restarted stage fetched 1,331,712 bytes, and had no new shard file |
| `client-stalls` | Another stream had a gap of 1.01 s |
| `slow-fetch` | The repair was committed, but status did not name the expected path within 30 s |
| History, seed 960003 | Two streams had no waiting comment 1 s after a stage's SIGTERM, in a round that also cut off two nodes |

No answer was wrong or lost. No limit was changed.

## Traces

These runs used 574afca, with busy loops on the cluster's own cores.

**The late comment needs no load.** A stream learns of a stopped stage from a closed connection, and that news must pass the later stages, the first stage and the
client's node. Where a machine on the way is cut off, only the 4.5 s timeout remains. The recording's checker required 1 s regardless, and the manual now states the condition.
The original record was not kept, so it is not known which two nodes were cut off.

| Cut off at the SIGTERM of the third of four stages | Comment after |
| --- | --- |
| Nothing | 0.31 s |
| The client's node | 4.50 s |
| The second and the fourth stage | 4.46 s |

**The gap is [starved computation](busy-session-starves-compute.md).** With eight busy threads a core for 4 s of every 10 s, the longest of 3,026 gaps was 0.98 s. The 14 longest
all fell in those bursts, and none outside them exceeded 0.51 s. That run failed the case's other limit, with the slot free after 32.5 s. With three threads a core throughout, the script passed.
No share is promised beyond five threads, so the case needs cores that are not overloaded.

**The needless fetch did not recur** in four runs with three threads a core. But in two of the three whose files were watched, two stages with full disks exchanged one backup when the spare joined:
each deleted a valid copy and fetched the other's, one layer like the failure's 1,331,712 bytes. The assignment ranked a layer's likely successor above its present holder, and was repeated
whenever a node's link became measured. A restarted stage that reloads before that measurement can cause an exchange and its reversal, which leaves no new file. That last step is inferred.

**The late warning did not recur** in 21 runs: five with three to six threads a core, twelve at once on two cores, and four with the slow node at nice 19 beside four threads a core. The path was named after 11.2 to 17.0 s.
Gossip declared the slow node dead seven times in one such run, and a path is neither checked nor first published while an end is dead. So a node that stays dead until the deadline would explain it, but none did.

**The simulator shows two causes of that symptom.** A freeze of up to 4 s stands for the load. One machine was frozen at a random time within 8 s of the fault, and in about one run of eight a path was not named within 100 s.
The repair was committed in each. Which cause the real run met is unknown.

| Frozen | Cause | Expected failure |
| --- | --- | --- |
| The leader, before it has published the paths | Suspects and unpublished failures are only in its memory. The next leader has no chain with those hops, so it checks none | `paths_of_a_stage_that_cannot_fetch_are_published_after_a_change_of_leader` |
| A third machine, when the stage becomes a suspect | A silent peer is left out of the suspect's checks, and the repair ends the suspicion | `path_of_a_stage_that_cannot_fetch_is_published_although_its_other_end_was_frozen` |

No fix was attempted. Plans wait for a suspect's checks, so further checks would change the timing of repairs, for the sake of a warning. `layerpool doctor` also tests the paths of the machine on which it runs.

**Two further failures, not traced.** Each occurred once in three runs of the cluster tests, while other clusters and a compiler overloaded the same cores.
In `source_of_a_removed_model_stays_open_while_it_supplies_the_default_model`, a request to a restarted node got no answer in 60 s. In `repeated_freezes_of_a_stage_fail_no_path`, a path was reported as blocked.
