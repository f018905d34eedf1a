# A slow reader was cancelled as stalled

Id: F81, J82. Status: fixed.

**Found by** a model-run test of real clients.

**How it showed.** A client that read 1,000 bytes a second, about four tokens, got `client_stalled`. After the first fix, one that read less than 16 to 32 kB in 30 s still did.

**Cause.** Progress was noticed only when the socket became writable, which takes a third of its buffer. And the client's system announces free space only in steps,
so until it opens its window, a slow client answers every probe with the same segments as a stalled one (RFC 9293, 3.8.6.2.2).

**Fix.** A blocked write is tried again every second, since the socket accepts bytes well before it reports that.

Smaller segments (`TCP_MAXSEG` of 536 to 4,096) did not make the steps reliably smaller, and we first concluded that no fix exists. But the two clients need not be told apart.
After 30 s, either loses its slot, its lease and its backlog. Once it reads again, its node resumes the stream after the last token that it has sent, as after an outage.
`client_stalled` remains for a stream whose plan has no chain left by then, since a stalled client must not delay a change.

**Cost.** One system call a second for each blocked connection. A resumed stream computes its discarded backlog again, mostly from drafts. A request keeps four bytes for each output token.

**Tests.** `client_that_reads_a_kilobyte_a_second_is_not_stalled` and `client_that_reads_too_little_to_open_its_window_frees_its_slot_and_gets_the_whole_answer` in
crates/api/tests/http/connections.rs, `cancelled_stream_resumes_only_on_chains_of_its_plan` in crates/pipeline/tests/ring/moves.rs, and the case `client-stalls`.
