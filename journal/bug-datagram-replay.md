# A recorded datagram is accepted again after a restart

Id: KB20. Status: open.

**Found by** a model's review of the manual.

**How it shows.** A node accepts a recorded gossip, control or token datagram again after it has restarted, or after the sender
has restarted four times. The protocols treat it as a delayed packet, and no harm has been shown. A node key that leaks also
decrypts recorded datagrams.

**Cause.** The key depends only on both node keys and the sender's session, and the recipient keeps the counters of four sessions in memory.

**Why it is open.** No fix was built. It needs a key exchange before a pair's first datagram.

**Tests.** `replay_is_refused_after_the_recipient_restarts` and `replay_is_refused_after_the_sender_restarts_repeatedly` in
crates/transport/src/datagram.rs, which are expected to fail.
