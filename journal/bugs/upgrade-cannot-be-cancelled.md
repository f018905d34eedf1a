# `layerpool upgrade` waited without a limit, and nothing cancelled it

Status: fixed. Known as G57, and as J25 for the deleted executable.

**Found by** a model-run tester, from a lead of the design review.

**How it showed.** One request waited for an added model that could not load, and every other request got 503 for as long. `resume` reported success and changed
nothing. A node whose new executable was deleted meanwhile exited.

**Cause.** The phases only advanced, and the executable was checked only before the first.

**Fix.** A request that has no token and no chain fails with 503 after 15 s. Each upgrade has an id, and gossip carries the highest cancelled one: `resume` on any
member raises it, and so does a node whose executable no longer runs. Status names the machines and what they wait for. A failed `exec` leaves the node running.

**Cost.** New gossiped facts. The node no longer closes its connections before `exec`, so it waits for its commands instead.

**Tests.** `resume_or_a_deleted_executable_cancels_the_upgrade_on_every_machine` in crates/layerpool/tests/cluster/upgrade.rs, and
`only_an_unstarted_request_without_a_chain_is_failed` in crates/api/src/open_requests.rs.
