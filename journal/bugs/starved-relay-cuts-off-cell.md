# The testbed's starved relay cut off a Wi-Fi cell

Id: KB55. Status: fixed; one run of 1,000 nodes has passed since.

**Found by** a model-run `testbed scale`, in one of two runs.

**How it showed.** While 1,000 nodes formed, 49 live members were declared dead. Six laptops made every accusation, and the nodes took 35 s to start instead of 13.

**Cause.** The six were all in one of the ten cells. One thread of the testbed forwards a cell's frames, and it competed with the starting nodes at their priority. While it did
not run, the cell was really cut off. That run measured no stall, so this is inferred from the reproduction below, where laptops, 12% of the nodes, declared 95% of the deaths by timeout.

**Fix.** Relay threads run at nice -20, and print any stall of over a second. The nodes also [accuse slow members later](starved-members-cause-gossip-storm.md).

| `testbed scale --nodes 450 --phases` on three cores, one run of 200 s each | Longest stall of a relay | Live members declared dead |
| --- | --- | --- |
| Before | 15.9 s | 433 |
| With both changes | 3.4 s | 0 |

The two changes were measured together. The remaining stalls were not traced.

**Cost.** None for users. The fleet, the workload and the checks are unchanged.

**Test.** That command. It needs minutes of full cores, so CI does not run it.
