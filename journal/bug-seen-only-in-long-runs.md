# Failures that only long runs have shown

Id: KB10. Status: open.

**Found by** model-run campaigns and benchmarks, before the fixes in the other `bug-` files. None has a fix of its own.

| Run | What it showed | Cause |
| --- | --- | --- |
| `testbed faults`, 28 clusters on 32 cores | 43 of 56 clusters failed. Six timed out before they formed, and the others were not read | Unknown. No campaign of 1,000 faults has completed since stored pages |

**No test.** They need minutes, many cores or a peer's programs. A test that is expected to fail must fail in every run.

[independent-check.md](independent-check.md) describes the campaigns.
