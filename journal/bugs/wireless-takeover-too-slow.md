# A takeover that involves laptops takes longer than 8 s

Status: open for `repeated-lids` and the studio. No stream fails, and no answer is wrong.

**How it showed.** One run each, on two cores of a loaded host. Both cases allow 8 s in all, without extra time for the disks.

| Case | Change | Committed | Load | Longest gap |
| --- | --- | --- | --- | --- |
| `repeated-lids`, on five laptops | | 4.4 to 4.9 s | 0.7 to 2.6 s | 13.0 s |
| | A pool without wired machines copies segments too | 4.2 to 5.4 s | 0.8 to 3.9 s | **12.7 s** |
| `wireless-stages-leave` | | 6.9 s | 0.3 s | 8.4 s |
| | The wait before fewer slots is at most twice the reload | | | 7.3 s, which passes |

The second case ran only one stream, since it starts as soon as any standby is ready, and status then showed one slot.

**What remains.** The pages take 0.6 to 3 s after the load, partly from other laptops, since copies at 5% of the link lag. The links' silence timeout takes 4.5 s.
See [the profile](../takeover-gap.md).
