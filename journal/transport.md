# Transport and identity

## The problem

Two clusters on one LAN must never merge, joining must take one command, and a lost laptop must be expelled without
visiting the other machines. Gossip needs datagrams and everything else needs streams.

## From existing tools

Read from their source; none was run.

| Tool | What it does | Decision |
| --- | --- | --- |
| exo 1.x | A hashed namespace that defaults to the version, no secret, a new node id at each start | Rejected: strangers merge, an upgrade splits the cluster, and restarts leave ghosts. The cluster id is random, and the node id is a stored key |
| cake | Both sides prove one shared key by HMAC, no encryption | Rejected: one machine cannot be revoked |
| mesh-llm | An invite token, and iroh for connections | Took the invite. Rejected iroh: its NAT traversal and relays do nothing on a LAN |
| llama.cpp RPC, distributed-llama | Typed addresses, no authentication | Kept typed addresses as one source among four |

## Options

These were weighed, not benchmarked.

- **One group key for datagrams** is the simplest, but a removed node can then forge any sender until every member has
  rotated, and a member that was off during the rotation cannot ask for the new key. Chosen instead: a key for each pair
  from X25519 on the node keys. It needs no handshake, and costs one scalar multiplication for each new peer, which is one
  reason for the bounded neighbor set in [gossip.md](gossip.md).
- **Proving the secret.** rustls has no external pre-shared key. A CA derived from the secret needs certificates and
  expiry; a MAC over the TLS exporter does not work for datagrams. A token that is a keyed hash of the node id serves
  both, and one function decides membership.
- **QUIC** would give streams and datagrams at once, but moves packet processing into user space on machines whose cores
  are all busy. TCP with TLS carried 9.3 Gbit/s over a shaped 10 Gbit/s link with one connection.
- **Pairing direction.** If the new machine dials a member, an approval typed on another member has to be routed to that
  connection. Having the new machine announce itself and the approving member dial it needs no cluster state at all.

## What went wrong

- **The default key exchange was P-384.** A profile of 300 starting nodes had `bn_mul_mont_nohw` on top at 5.8%, with more
  of the same library's big-number code below it. The ring provider of this rustls release lists P-384 first. The fix is
  one line. It landed together with two changes to gossip, so its gain alone was not measured; the three together took
  the first chain of 300 nodes on 8 cores from 27.7 s to 16.1 s.
- **Existing connections stayed on Wi-Fi** after a cable returned, and reopening a chain's link fails its streams. Links now
  hand over between two frames.
- **The handover trusted the key alone.** A fault run started a copy of a data directory, whose address then looked like a
  better path to the same node. Each hello now carries a random process id, and a link moves only within one process.
- **Finding the copy by gossip was too slow.** Each process has to overtake the other's record three times, and in those
  seconds the copy had loaded its stage. It now also dials the address that its data directory last had.
