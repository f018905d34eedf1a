# Bulk data over Wi-Fi

## Problem

At 2% loss, TCP carried 3 to 9 Mbit/s on links of 20 to 300. So prompt chunks made a laptop cost more than it gave, and its shards and pages came late.

## Options

| Option | Verdict |
| --- | --- |
| BBR by socket option | Not tried: Linux only, and the laptops are mostly Macs |
| Redundant datagrams, as for decode rows | Not built: they would need a congestion controller and retransmission of our own |
| QUIC instead of TCP | Not built: a killed process would be noticed only by its silence, and the choice of paths would exist twice |
| **A QUIC stream inside the node's datagrams, beside an idle TCP connection** | Chosen. Chain links, shards, pages and probes use it unchanged. It encrypts twice, and headers take about 12% |

quinn supplies the stream, and the congestion controller is ours. Its BBR was not measured: a window of twice the path's capacity would delay decode rows by design.

## The controller

`scripts/benchmark-link`, five seconds including the start, one run each on a loaded machine. Cells are Mbit/s at 2% loss, and in brackets the median round trip of datagrams beside the transfer, in ms.
Each row adds to the one above.

| | 20 Mbit/s, 18 ms of jitter | 200, the same | 300, 6 ms |
| --- | --- | --- | --- |
| TCP | 3.3 (30) | 3.5 (26) | 9.0 (10) |
| The highest rate times the lowest mean round trip | 11 (38) | 73 (37) | 87 (13) |
| Three windows of send buffer; congestion at most halves the rate | 14 (41) | 103 (46) | **16** (13) |
| The lower third of the round trips, and an additive probe | 15 (41) | 136 (46) | 226 (**37**) |
| That round trip only for the probe | 14 (40) | 115 (47) | 74 (18) |
| The lower fifth for draining, and 14 rounds of memory (shipped) | 12 (43) | 75 (43) | 183 (27) |

The shipped one also gave 38 of 60, 29 of 40, and 83 of 200 Mbit/s with 2 ms of jitter. So four of six links reach 60%. The load average was above 200 during the last two rows, so their order is uncertain.
**Decode rows are delayed:** a round trip beside a transfer takes 4 to 15 ms longer than beside TCP's nearly idle link. The effect on a chat was not measured.

## Wrong guesses

- Bytes divided by their mean round trip overestimate the rate while the window grows. The simulated queue then stayed at 130 to 340 ms.
- quinn's send window counts everything behind a lost packet. At one congestion window, the sender stalled after every loss.
- One round with little jitter kept a small window small for good (the 16 above).
- The first rule chose the tunnel from the peer's published link alone. A machine with Wi-Fi and a cable then stayed on Wi-Fi in one CI run, probably because its cable was probed through the tunnel.
  A connection whose own handshake takes under 1.5 ms now stays on TCP.

## One encryption, and full-size packets

QUIC packets now travel behind a header of 9 bytes, and the tunnel compares its peer's key with that of the TCP connection. They have the size of TCP's, and one acknowledgement covers ten or 2 ms.
One run of each build side by side, on two idle cores each; the three changes were not timed separately. A chunk is 1.8 MB after a pause, timed until its acknowledgement returns.

| Mbit/s; delay and jitter in ms | TCP | Stream, before and after | Chunks | Idle round trip, ms | Beside the stream | Beside the chunks and their pauses |
| --- | --- | --- | --- | --- | --- | --- |
| 20; 2, 18 | 2.6 | 13.5, 14.0 | 13.3, 14.1 | 24 | 36, 37 | 35, 33 |
| 60; 2, 18 | 2.7 | 38, 42 | 35, 37 | 24 | 37, 36 | 32, 33 |
| 200; 2, 18 | 3.7 | 129, 131 | 73, 78 | 24 | 42, 39 | 28, 25 |
| 40; 1, 6 | 8.6 | 29, 32 | 29, 30 | 9 | 14, 14 | 12, 12 |
| 300; 1, 6 | 8.8 | 241, 234 | 162, 170 | 9 | **25, 15** | 9, 10 |
| 200; 4, 2 | 8.5 | 154, 155 | 122, 125 | 11 | 14, 13 | 11, 11 |

So the earlier 38% was the loaded machine, and streams reach 66 to 81%. Two links miss 60% for chunks, which there last only three to five round trips.
The delay remains, at 2 to 15 ms. The emulated link never reorders, so on a full one every packet waits for the largest jitter before it, which explains up to half the jitter in each direction.
Pacing below the measured rate could remove the rest, and was not built.

## The rate that the planner is given

Six laptops with fixed rates and two desktops start together; one run each.

| Shaped Mbit/s | 20 | 40 | 60 | 120 | 200 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| First published, before | 7 | 7 | 45 | 30 | 21 | 206 |
| After | 15 | 42 | 33 | 91 | 81 | 156 |

The first probes ran on TCP, since the tunnel is chosen by published links, and against other laptops, since no peer had a rate. A node now probes the peers that answer first, and repeats a lossy result through the tunnel before it publishes.
A check of 64 KiB also failed on any fast wireless link, since it ends within the first windows. The full probe that followed ran under load, and lowered the estimate.

## A cable that stayed unused

`traffic_returns_to_a_replugged_cable_with_no_failed_stream` failed in CI again, without logs. On overloaded cores, a replugged cable's only probe read 14 Mbit/s in one direction, which can rank it below Wi-Fi, and the busy chain prevented another.
That probe could use the tunnel, which a starved process runs ten times slower than TCP. An interface whose link is not the published one is now always probed over TCP first, and again regardless of the other's traffic.
The test then passed 12 of 12 runs; the failure itself was not reproduced.
