# `user` did not separate two people in two places

Id: clients-11. Status: partly fixed.

**Found by** a model-run test of the clients.

**Symptom.** Under one key, `user` "ben" could refer to an item of `user` "ana". In `/v1/messages`, two people with different
`user` shared cached KV if their client sent one `metadata.user_id`. Any chat key could read a prompt's length from `/metrics`.

**Cause.** Items were stored under the caller's scope without its labels, and `metadata.user_id` replaced `user`.

**Fix.** Items are stored under the request's whole cache scope. If `user` and `metadata.user_id` are both set, both count.

**Not changed.** `/metrics` is documented for chat keys, and a scraper on another machine has no other key for a shared listener.
Its totals are what it exists for, and no promise hides a prompt's length. The security manual names this limit.

**Cost.** A request that changes `user`, `safety_identifier` or `cache_salt` no longer finds earlier items.

**Tests.** `item_reference_resolves_only_in_its_cache_scope` and `user_and_metadata_user_id_both_divide_the_cache_scope` in
`crates/api/tests/http/protocols.rs`.
