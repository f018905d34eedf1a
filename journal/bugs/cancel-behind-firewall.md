# `cancel` could not end the request of a member that accepts no connection

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** Status listed the request of a laptop with a firewall, and `cancel` on another member failed with "cannot reach the request's machine".

**Cause.** Reports travel as datagrams, but a cancellation needed a connection to the request's node.

**Fix.** If that fails, the cancellation is repeated as a datagram for 2 s, until one confirms it. If only a reply is lost, the request ends and the command says that it was not open.

**Not changed.** `cache` and `keys list` lack that member's figures, and say so.

**Cost.** Such a command takes 2 s, and its failure 4 s. The service's datagrams have a tag, in wire version 12.

**Test.** `request_of_a_member_that_accepts_no_connection_can_be_cancelled` in crates/layerpool/tests/cluster/access/keys.rs, which failed without the fix.
