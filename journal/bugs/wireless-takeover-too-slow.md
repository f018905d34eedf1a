# A takeover that involves laptops takes longer than 8 s

Status: open. No stream fails, and no answer is wrong.

**How it showed.** One run each, on two cores of a loaded host. Both cases allow 8 s in all, without extra time for the disks.

| Case | Committed | Load | Longest gaps |
| --- | --- | --- | --- |
| `repeated-lids`, on five laptops | 4.4 to 4.9 s | 0.7 to 2.6 s | 9.9, 13.0 and 8.5 s |
| `wireless-stages-leave` | 6.9 s | 0.3 s | 8.4 s |

**Causes.** In the first, no backup is wired, so none has segments, and each stream computes its unfinished page again. In the second, a standby with fewer slots waits 2 s whatever its reload costs.
That run had only one stream, since status showed one slot for this loss although five served. A desktop was probably taken for wireless.

**Remedies, not built.** Let a wireless backup copy segments where no wired one has the layer. Limit the wait before fewer slots to twice the reload, and repeat the noise case.
See [the profile](../takeover-gap.md).
