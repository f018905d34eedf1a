# Four checks failed on overloaded cores

Id: KB13 and KB14 again, and two new ones. Status: open, and not traced.

**Found by** `testbed cases` and a model-run recorded history at 1229260, beside other long runs and compilers, with load averages of 40 to 136 on 32 cores. The load is a likely cause, not a shown one.

| Check | Failure |
| --- | --- |
| `quick-restart` | A restarted stage fetched 1,331,712 bytes, and had no new shard file |
| `client-stalls` | Another stream had a gap of 1.01 s |
| `slow-fetch` | The repair was committed, but status did not name the expected path within 30 s |
| History, seed 960003 | Two streams had no waiting comment 1 s after a stage's SIGTERM, in a round that also cut off two nodes |

No answer was wrong or lost. No limit was changed.

**No test.** Each was seen once, and a test that is expected to fail must fail in every run.
