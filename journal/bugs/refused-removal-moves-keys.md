# A refused `remove --keep-keys` kept the keys through a later removal

Status: fixed.

**Found by** a model's reading, and shown by a model-run tester.

**How it showed.** `remove a --keep-keys` was refused, since `a` had a shard's last copy. A later `remove a --force` named no key, and those that were created on `a` still worked.

**Cause.** The keys got their new origin before the check of the shards.

**Fix.** They get it after that check, directly before the removal. If a concurrent removal then causes a refusal, they get their former origin back.

**Rejected.** Moving them after the removal, which would end their open requests.

**Cost.** None. A command that loses its quorum between the two commits may have either effect, like any command without a leader.

**Tests.** `refused_removal_keeps_no_keys` and `removal_that_is_refused_after_a_concurrent_one_keeps_no_keys` in crates/layerpool/tests/cluster/access/departures.rs. Both failed without the fix.
