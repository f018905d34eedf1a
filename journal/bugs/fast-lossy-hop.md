# A fast hop with loss was treated as lossless

Id: KB51. Status: fixed.

**Found by** a model's reading of the code; no stall of a real stream had been traced to it.

**How it shows.** Decode frames on such a hop used TCP alone, so each lost packet could stall its streams for 200 ms or more.

**Cause.** `may_lose_packets` took a hop of 600 Mbit/s or more for wired, even with measured loss. From 300 Mbit/s it also trusted
the absence of measured loss, although a loss of a percent takes many pings to show, and loss that begins later does not lower the published rate.

**Fix.** Measured loss now selects datagrams at any rate. A hop that seems lossless is measured while it is used: at most every 20 ms, a decode frame is accompanied by a
numbered probe. A gap between two replies selects datagrams for 60 s. A slow peer leaves no gap, and neither does one that no datagram reaches.

With `tiny`, two users and 0.5% loss on one of three links of 10 Gbit/s, one run each, the longest gap fell from 208 to 76 ms, and the p99 from 83 to 62 ms.

**Cost.** Two new datagram messages, up to 50 a second each way on a hop that decodes. A wired hop uses datagrams for a minute after one lost probe, or while lost pings are on record,
as after a peer's restart. Six sessions once decoded at 0.89 of their rate that way (`waiting.md`). The first loss on a hop can still meet TCP.

**Tests.** `hop_with_measured_loss_is_lossy_at_any_rate`, `fast_hop_changes_to_datagrams_after_a_lost_probe` and `only_a_gap_between_replies_counts_as_loss_and_expires`.
