# A takeover that involved laptops took longer than 8 s

Status: fixed in one run of each scenario. A standby that still lacks shards adds their transfer.

**How it showed.** `repeated-lids` had gaps of 12.7 s, and the studio of 8 to over 30 s.

**Cause and fix.** [The profile](../takeover-gap.md#removing-the-waits) lists five waits.

**Test.** `testbed cases repeated-lids wireless-stages-leave`.
