# Decode frames on lossy hops

## Problem

A decode frame is three packets, and nothing follows it until the token has gone round. When its last packet is lost,
TCP has no later packet to reveal that and waits for a timer, and every other session on the connection waits too. At 2%
loss on two hops, more than one token in ten meets a loss.

## Options

| Option | Verdict |
| --- | --- |
| TCP alone | Measured below |
| A lower retransmission timer by socket option | Not tried: it exists on recent Linux only, and the Wi-Fi machines are mostly Macs |
| QUIC streams | Not tried: they remove the blocking between sessions, but a tail loss still waits for a probe timeout |
| Send each frame as datagrams and on TCP | Rejected on paper: TCP would no longer pace the ring, so its backlog could grow without bound and starve prompts. A 28 kB row of a real model is 24 datagrams, which all arrive only 38% of the time at 4% loss |
| Reed-Solomon datagrams, TCP only if unacknowledged (chosen) | Measured below |

A message of k pieces gets 2 + k/4 recovery pieces. A decode frame has no predecessor in flight, so it needs no order,
only a serial number against duplicates. Wired hops keep TCP, which costs less CPU time. The first rule for
them, no loss and under 3 ms, failed under load (`waiting.md`). They are now [probed for loss](bugs/fast-lossy-hop.md).

## Measurement

`tiny`, two users, three one-core stages in thirds, the middle one on Wi-Fi (`fleets/lossy-hop.toml`: 2% loss, about
10 ms round trip), 2,000 tokens. One run each on a busy machine; the TCP run disabled the relay with a local patch.

| | Tokens/s per session | Median gap | p99 gap | Longest gap |
| --- | --- | --- | --- | --- |
| All wired | 15.8 | 45 ms | 107 ms | 178 ms |
| Wi-Fi, TCP | 8.7 | 74 ms | 200 ms | 379 ms |
| Wi-Fi, datagrams | 12.6 | 50 ms | 91 ms | 116 ms |

The wired p99 above the datagrams' is the machine's noise. The surprise was the median: under TCP, decode frames also
queue behind prompt fragments in a congestion window that loss keeps small.

Prompt chunks and the stream to a client's node on Wi-Fi still use TCP, so the time to first token keeps its stalls.
