# The dashboard showed a speed while no token was produced

Id: F87. Status: fixed.

Found by a model-run test of the dashboard. With a stage stopped, it showed 51 tokens/s, which then decayed.

**Cause.** A request's rate is its recent tokens divided by the time since, and requests that waited kept it.

**Fix.** `/cluster/requests` gives a rate only for a request in the state `generating`, and sums only those.

**Cost.** None. Until a stalled request is marked as waiting, its rate still decays.

**Tests.** `waiting_request_has_no_speed` in `crates/api/tests/http/request_list.rs`.
