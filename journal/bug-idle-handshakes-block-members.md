# Idle connections of an outsider delay every new connection between members

Id: KB19. Status: open.

**Found by** a model's review of the manual.

**How it shows.** While 256 connections to the cluster port send nothing, the node accepts no other. Each holds its handshake
for 5 s, which is also a member's timeout for connecting. Open connections and datagrams are unaffected.

**Cause.** `accept_connections` stops accepting at `MAX_PENDING_HANDSHAKES`, whatever the source addresses.

**Why it is open.** No fix was built. The candidate is to close the oldest handshake of the address that has the most.

**Test.** `member_connects_while_unauthenticated_connections_are_idle` in crates/transport/src/endpoint.rs, which is expected to fail.
