# A fast hop with loss is treated as lossless

Id: KB51. Status: open.

**Found by** a model's reading of the code; no stall of a real stream has been traced to it.

**How it shows.** Decode frames on such a hop use TCP alone, so each lost packet can stall its streams for 200 ms or more.

**Cause.** `may_lose_packets` takes a hop of 600 Mbit/s or more for wired, even with measured loss. From 300 Mbit/s it also trusts
the absence of measured loss, on the assumption that loss keeps a probe below that rate, which was never measured.

**Why it is open.** No fix was built. Lost pings to a stalled peer also count as loss, so a fix could put wired hops on datagrams.

**Test.** `hop_with_measured_loss_is_lossy_at_any_rate` in crates/pipeline/src/ring/datagram_relay.rs, which is expected to
fail. It covers measured loss only.
