# A recorded datagram is accepted again after a restart

Id: KB20. Status: partly fixed. `replay_is_refused_after_the_recipient_restarts` is an expected failure.

**Found by** a model's review of the manual.

**How it shows.** A node accepts a recorded gossip, control or token datagram again after it has restarted, or after the sender
has restarted four times. The protocols treat it as a delayed packet, and no harm has been shown. A node key that leaks also
decrypts recorded datagrams.

**Cause.** The key depends only on both node keys and the sender's session, and the recipient keeps the counters of four sessions in memory.

**Fix.** The recipient keeps the counters of 1,024 sessions of each sender, at 48 bytes each. With four, a recording of five sessions
could evict the current one again and again, and so replay without limit.

A recording of 1,025 sessions still can, which a second reader noted: the test now has 100 sessions, and not the limit plus one.

**Why the rest is open.** A restarted recipient has the same state whether or not its predecessor accepted a datagram, unless it
syncs each counter to a disk that is never restored. So only a trusted clock or a round trip can prove that a datagram is new.
Machines' clocks differ by any amount. A challenge before each pair's first datagram is a new protocol, which was designed and not
built: among 1,000 nodes nearly every probe is a first contact, and would take six packets and three round trips where it takes two
and one. That causes false deaths, whereas every protocol already tolerates a late duplicate.

**Tests.** `replay_is_refused_after_the_sender_restarts_repeatedly`; the expected failure `replay_is_refused_after_the_recipient_restarts`.
