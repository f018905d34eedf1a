# `leave` cut off the streams of its own clients

Id: F71. Status: fixed.

**Found by** model-run tests of the operator's commands and of recorded histories.

**How it showed.** `leave` reported success, and 0.5 s later every stream through that machine's API broke without an error event.

**Cause.** `leave` waited only for the machine's layers to move. Ctrl-C had its own wait for open requests.

**Fix.** Both use one order, in `node/replan/departure.rs`: drain, refuse new requests, wait until the open responses are written,
commit the removal, close the connections, exit. The exit waits for the reply to `leave` instead of a fixed delay. A failed
write of the settings after the removal no longer keeps the node running. An error of the model source, which also ends the
process, now finishes the open requests first; that path has no test of its own.

**Cost.** `leave` takes as long as the longest open request, and the node answers new ones with 503 meanwhile.

**Tests.** `exits::leave_finishes_the_streams_of_its_clients`, `exits::resume_cancels_an_interrupt_or_leave_that_waits_for_a_stream`.
