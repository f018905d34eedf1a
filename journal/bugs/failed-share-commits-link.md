# `share` failed for its port and left the link committed

Status: fixed.

**Found by** a model-run tester of the operator's tools, as a lead.

**How it showed.** The command exited with 1, yet the link existed, or the former link had moved to an address that it could not open.

**Cause.** The address was free between its check and the commit, when another program, or another node's gateway on that machine, could take it. If one of the node's own listeners had the port, only the IP address was checked.

**Fix.** The command binds the socket before the commit, and the listener takes that socket. In the second case it closes its own listener for the check, and opens it again.

**Cost.** A move to another IP address with the same port closes the link's idle connections even if it fails. Only there can another program still win the port during the commit; the node then binds it once it is free.

**Test.** `share_keeps_its_address_while_the_link_is_being_committed` and `share_that_fails_for_its_address_leaves_the_link_unchanged` in crates/layerpool/tests/cluster/access/sharing.rs.
