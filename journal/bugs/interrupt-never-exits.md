# Ctrl-C never exited beside a stalled client or overlapping requests

Id: F73. Status: fixed.

**Found by** model-run tests of clients, of access control and of the operator's commands.

**How it showed.** The node printed "Drained" and ran on for as long as one client kept an unread connection, or new requests arrived.

**Cause.** The node waited for a moment without open requests, but kept admitting new ones, and a socket had no write timeout.

**Fix.** After the drain, the API refuses new requests with 503 `not_serving`, and `/health` fails. A request that was cancelled or
ended with `client_stalled` gets only the 5 s in which connections close. Any other ends at the socket's write timeout of 75 s.
`resume` used to be confirmed although the node then exited; it now cancels the exit.

**Cost.** New refusals between the drain and the exit.

**Tests.** `request_of_a_stalled_client_does_not_delay_an_exit`, `exits::resume_cancels_an_interrupt_or_leave_that_waits_for_a_stream`.
