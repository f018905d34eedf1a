# Closing a listener cut a large whole response

Id: clients-9. Status: fixed.

**Found by** a model-run test of the client protocols.

**How it showed.** When `share --listen` moved the link to another port, a client that was reading a whole response of
1.8 MB got status 200 and a fraction of the body. A change of gateways or an eviction could do the same.

**Cause.** A connection counted as idle as soon as hyper had a body of known size, and was closed 250 ms later.

**Fix.** A connection is idle only when the body has ended and hyper has written its last byte to the socket. A socket
that accepts nothing for 75 s is reset, so that this wait ends.

**Cost.** None.

**Test.** `closing_the_listener_does_not_truncate_a_whole_response` in `crates/api/tests/http/connections.rs`.
