# A disconnect did not cancel a request that was followed by other bytes

Id: clients-8. Status: fixed.

**Found by** a model-run test of the client protocols.

**How it showed.** With CRLF after the body, a whole response kept its slot and kept generating after the client left.

**Cause.** hyper looks for the end of the input only while its read buffer is empty. A pipelined request does the same.

**Fix.** The listener watches the socket's readiness for the peer's close itself, and drops a connection that is still
responding 250 ms later.

**Cost.** At most four wake-ups a second for a connection with unread input.

**Test.** `disconnecting_cancels_a_request_that_is_followed_by_other_bytes` in `crates/api/tests/http/connections.rs`.
