# A slow reader was cancelled as stalled

Id: F81. Status: partly fixed.

**Found by** a model-run test of real clients.

**How it showed.** A client that read 1,000 bytes a second, about four tokens, got `client_stalled`.

**Cause.** Progress was noticed only when the socket became writable, which takes a third of its buffer.

**Fix.** A blocked write is tried again every second, since the socket accepts bytes well before it reports that.

**What remains.** The client's system announces free space only in steps, which were 16 to 32 kB on loopback. A client
that reads less than one step in 30 s sends the node nothing that a stalled one does not, and is still cancelled, with
the explicit error. Smaller segments (`TCP_MAXSEG` of 536 to 4,096) did not make the steps reliably smaller.

**Cost.** One system call a second for each blocked connection.

**Tests.** `client_that_reads_a_kilobyte_a_second_is_not_stalled`, and the expected failure
`client_that_reads_too_little_to_open_its_window_is_not_stalled`, in `crates/api/tests/http/connections.rs`.
