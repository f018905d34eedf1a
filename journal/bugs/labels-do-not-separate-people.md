# `user` did not separate two people in two places

Id: clients-11. Status: fixed.

**Found by** a model-run test of the clients.

**Symptom.** Under one key, `user` "ben" could refer to an item of `user` "ana". In `/v1/messages`, two people with different
`user` shared cached KV if their client sent one `metadata.user_id`. Any chat key could read a prompt's length from `/metrics`.

**Cause.** Items were stored under the caller's scope without its labels, and `metadata.user_id` replaced `user`.

**Fix.** Items are stored under the request's whole cache scope. If `user` and `metadata.user_id` are both set, both count.
Totals of prompt tokens and of cache bytes go only to the administration key and to keyless loopback, in `/metrics` and in
`/cluster/status`, which had the same leak. The time to a first token still suggests a prompt's rough size.

**Rejected.** Rounding the totals, or adding noise. A key holder finds the exact value by adding prompts of known length.

**Cost.** A request that changes `user`, `safety_identifier` or `cache_salt` no longer finds earlier items. A scraper with
a chat key loses eight series, and `plan` with a chat key assumes the default traffic.

**Tests.** `item_reference_resolves_only_in_its_cache_scope` and `user_and_metadata_user_id_both_divide_the_cache_scope` in
`crates/api/tests/http/protocols.rs`, and `chat_key_gets_no_totals_of_prompt_tokens` in `access.rs` beside it.
