# Failures that only long runs have shown

Id: KB10. Status: open; not seen at the documented density.

**Found by** model-run campaigns and benchmarks, before the fixes in the other `bug-` files. None has a fix of its own.

| Run | What it showed | Cause |
| --- | --- | --- |
| `testbed faults`, 28 clusters on 32 cores | 43 of 56 clusters failed. Six timed out before they formed, and the others were not read | Unknown |

All 30 clusters of [a later campaign](../documented-runs.md#fault-campaigns), five at a time on eight cores, formed and ended.

**No test.** They need minutes, many cores or a peer's programs. A test that is expected to fail must fail in every run.

[independent-check.md](../independent-check.md) describes the campaigns.
