# Idle connections of an outsider delay every new connection between members

Id: KB19. Status: fixed.

**Found by** a model's review of the manual.

**How it shows.** While 256 connections to the cluster port send nothing, the node accepts no other. Each holds its handshake
for 5 s, which is also a member's timeout for connecting. Open connections and datagrams are unaffected.

**Cause.** `accept_connections` stops accepting at `MAX_PENDING_HANDSHAKES`, whatever the source addresses.

**Fix.** At the limit, the node closes the oldest handshake of the address that has the most. An address with two or fewer keeps
them, so that a burst from hundreds of members waits as before, and does not abort itself.

**Limit.** Before the handshake, only the address tells a member from an outsider. One that holds 128 addresses can still delay connections.

**Cost.** None measured.

**Tests.** `member_connects_while_unauthenticated_connections_are_idle`, `flood_from_one_address_aborts_only_its_own_oldest_handshakes`,
`burst_from_many_addresses_waits_and_aborts_nothing`.
