# A full connection table closed connections that clients were about to reuse

Id: connectors-3 (a regression in degree of the fix to F50). Status: fixed.

**Found by** a model-run test of the clients and connectors.

**How it showed.** 900 `fetch` workers on a table of about 700 connections got 400 to 830 socket errors in 5 s, against about 260 with the last release.

**Cause.** While the table is full, every response closes its connection, so clients open three times as many. Each new one at once evicted
a connection that had been idle for 250 ms, on which a busy client then sent its next request.

**Fix.** If a response has closed its connection within 100 ms, a new connection first waits 10 ms for a free entry. The same load now gets 5 to 18 errors.
HTTP/1.1 cannot close an idle connection without that race, so some remain.

**Cost.** Up to 10 ms for each new connection while the table is full. A longer wait would let one client slow the listener's backlog.

**Test.** `idle_connection_is_spared_while_responses_free_entries` in `crates/api/src/listener/table.rs`.
