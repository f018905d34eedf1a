# `flex` requests kept a stream from a free replica, and added chains

Status: fixed.

**Found by** three model-run testers, at aaf55d4e. Known as G59.

**How it showed.** An interrupted stream waited 35 to 42 s beside a replica with free slots. Seven `flex` clients on two slots added a chain, which evicted an added model.

**Cause.** A chain's room, its estimate and the leader's demand each counted requests in their own way, and all included some of the flex tier.

**Fix.** All three use `ChainUsage`, which has none. An estimate names the flex requests separately, so that these still spread over replicas.

**Cost.** `flex` requests alone never add a chain, and do not keep one.

**Test.** `flex_requests_count_as_load_only_for_other_flex_requests` in crates/pipeline/src/scheduler/tests/admission.rs.
