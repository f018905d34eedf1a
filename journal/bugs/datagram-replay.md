# A recorded datagram is accepted again after a restart

Id: KB20. Status: fixed. Known as J78 and H26.

**Found by** a model's review of the manual.

**How it shows.** A node accepts a recorded gossip, control or token datagram again after it has restarted, or after the sender
has restarted four times. The protocols treat it as a delayed packet, and no harm has been shown. A node key that leaks also
decrypts recorded datagrams.

**Cause.** The key depends only on both node keys and the sender's session, and the recipient keeps the counters of four sessions in memory.

**First attempt.** The recipient kept the counters of 1,024 sessions of each sender. A recording of 1,025 sessions still replayed without limit, and a restart of the recipient
forgot all counters. Only a trusted clock or a round trip proves that a datagram is new, and machines' clocks differ by any amount. A challenge before each pair's first datagram was rejected:
among 1,000 nodes nearly every probe is a first contact.

**Fix.** Gossip already tells every member each process's start id, so that is the challenge, and it costs no round trip. A header names the recipient's replay id, which begins as that id,
and the recipient accepts no other. A 1,025th session of one sender replaces it.

A packet with an unknown or former id gets a challenge, and the sender seals that payload again from its last 128 datagrams. So a first contact or a restart loses no datagram. The challenge
states the id's age, and a payload that is older is not repeated, since the former process may have accepted it. That needs no common clock.

**Cost.** Wire version 11. Eight bytes in each datagram, and up to 170 kB for the retained ones. One round trip for the first datagram to a process that gossip has not announced yet.
Datagrams still have no forward secrecy, which the manual states.

**Tests.** In crates/transport/src/datagram.rs: the former expected failure `replay_is_refused_after_the_recipient_restarts`, `replay_is_refused_after_the_sender_restarts_repeatedly`, which now has 1,026 sessions,
and `first_datagram_to_a_restarted_recipient_arrives_once`.
