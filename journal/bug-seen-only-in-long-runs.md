# Failures that only long runs have shown

Id: KB10, KB13, KB27, KB30, KB31, KB33, KB55, KB56. Status: open.

**Found by** model-run campaigns, benchmarks and scale tests, before the fixes in the other `bug-` files. None has a fix of its own.

| Run | What it showed | Cause |
| --- | --- | --- |
| `testbed faults`, 28 clusters on 32 cores | 43 of 56 clusters failed. Six timed out before they formed, and the others were not read | Unknown. No campaign of 1,000 faults has completed since stored pages |
| `slow-fetch` | After 30 s, status named only one of a slow node's two paths | Unknown; one repetition passed |
| Perplexity of `synthetic:moe` | 1.06% from llama.cpp's, where 1% is allowed | Not traced |
| `testbed scale`, 100 of 1,000 nodes die | Recovery took 74.8 s, against 29 to 48 s earlier | Not traced |
| `testbed scale` on starved cores | Live nodes were declared dead, gossip filled all cores, and the first chain took 107 s. 1,000 nodes on 8 cores served nothing in 5 minutes | A stall of 3 s can list a member as dead |
| `testbed scale`, one of two runs on idle cores | 49 live members were declared dead while the cluster formed | Not traced; six laptops made every accusation |
| The same run, `one-death` | The check aborted, since no node had logged the death | It may be wrong when the node returns before gossip's verdict |
| `predict-pair`, `-uniform` and `-mixed` | Predictions for six sessions were 41 to 49% too high, where 20% are allowed | Not found |

**No test.** Most need minutes, many cores or a peer's programs, and several showed only once. A test that is expected to fail must fail in every run.

[independent-check.md](independent-check.md), [scale-runs.md](scale-runs.md) and [placement-runs.md](placement-runs.md) describe most of the runs.
