# One client locked everyone out of a node's API

Id: F50. Status: fixed.

**Found by** a model-run test of keys and limits.

**How it showed.** 480 connections with incomplete bodies, or with a `GET /health` every 150 ms and no key, kept out all
other clients and the administrator. Separately, ending 120 requests with large `metadata` blocked both network threads.

**Cause.** Only connections that had been idle for 250 ms could be evicted, whatever kept the others busy. Bodies outside
the generation routes had no timeout. `/v1/responses` parsed the repeated parameters into a tree for each event.

**Fix.** Only an open request, which has a share for each caller, or an administrator's request protects a connection.
In a full table, any other can be evicted after 3 s, or at once for the owner on loopback or for an address with less
than half as many connections. Each connection is then closed after its response, and a remote address that holds most
of them cannot fill the backlog. Every body is read with the 30 s timeout. Repeated parameters are inserted as text.

**Limit.** Clients with one address on one listener cannot be told apart before they send a key. Silent connections of
one of them delay the others by 8 ms each, up to the backlog's 1,024.

**Cost.** While the table is full there is no keep-alive, a refused upload can be cut after 3 s, and a remote address
that holds most connections can have new ones closed. `/chat/markdown` counts as an open request and can get 429.

**Tests.** `incomplete_bodies_of_one_caller_stop_nobody` and `frequently_reused_connections_without_a_key_stop_nobody`
in `crates/layerpool/tests/access/occupancy.rs`; `incomplete_body_times_out_on_every_route`; the tests of
`crates/api/src/listener/table.rs`. `events_do_not_parse_the_parameters_that_they_repeat` covers the blocked threads:
an answered request takes 1.2 times the CPU time of a refused one, where the last release takes 2.8 times.
