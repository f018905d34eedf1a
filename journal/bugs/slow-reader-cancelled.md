# A slow reader was cancelled as stalled

Id: F81. Status: a documented limit, which an ordinary test now asserts.

**Found by** a model-run test of real clients.

**How it showed.** A client that read 1,000 bytes a second, about four tokens, got `client_stalled`.

**Cause.** Progress was noticed only when the socket became writable, which takes a third of its buffer.

**Fix.** A blocked write is tried again every second, since the socket accepts bytes well before it reports that.

**What remains.** The client's system announces free space only in steps, which were 16 to 32 kB on loopback. A client
that reads less than one step in 30 s sends the node nothing that a stalled one does not, and is still cancelled, with
the explicit error. Smaller segments (`TCP_MAXSEG` of 536 to 4,096) did not make the steps reliably smaller.

**Why no fix exists.** A stalled client's slot must be free 30 s after the buffers fill. Until its system opens the window, a slow client answers every probe
with the same segments as a stalled one, so any rule that spares the first spares the second. The receiver chooses the step (RFC 9293, 3.8.6.2.2), and
neither HTTP/1.1 nor server-sent events acknowledge reads. A longer timeout or larger buffers would only move the threshold, at the price of slots that are held for longer.

**Cost.** One system call a second for each blocked connection.

**Tests.** `client_that_reads_a_kilobyte_a_second_is_not_stalled`, and the expected failure
`client_that_reads_too_little_to_open_its_window_is_not_stalled`, in `crates/api/tests/http/connections.rs`.
