# One Ctrl-C failed other people's streams, and cut off a whole response

Id: F72. Status: fixed.

**Found by** model-run tests of the operator's commands, of clients and of recorded histories.

**How it showed.** On a machine whose layers fit nowhere else, Ctrl-C exited after 5 s, and streams through other nodes failed a
minute later. A large response without streaming lost its end.

**Cause.** A refused drain counted as a finished one. The node then waited only for its own API's requests, and those ended before
their bytes were written.

**Fix.** The node asks the first stage of each of its chains to refuse new requests, and exits when those chains have none, queued
ones included. The refusal lapses 3 s after the last such query, so a kill or `resume` needs no clean-up, and no quorum is needed.
A first stage also waits until the routers have read their last events. A request is open until its last byte is written.

**Cost.** Ctrl-C on a needed machine takes as long as its own open requests, and then as the chains' remaining ones. During the
second wait, new requests get `not_serving` if there is no other chain. A first node that answers no query for 10 s counts as
idle, and routers get 40 s. One query is new on the wire.

**Tests.** `exits::interrupt_of_a_needed_stage_finishes_other_streams_and_exits_under_load`,
`unread_response_is_an_open_request_until_the_write_timeout`.
