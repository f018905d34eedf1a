# A request that ran during `cache clear` left its conversation in the cache

Status: fixed. Known as the last part of H25.

**Found by** a model's review of the history.

**How it showed.** After the command, the prompt of an answer that was running still had `cached_tokens` in its own scope. Its later pages and snapshots were written to disk.
The same held for its response items, its retry draft and the draft model's pages.

**Cause.** The command dropped what was unused. A running request filled each cache again when it ended, and a stage stamped a write with its own generation.

**Fix.** The API mixes the cache generation into every scope, so no later request finds anything of an earlier one, in any cache that is keyed by scope.
A request carries its generation to each write of a page, segment, snapshot or checkpoint, and the store drops those of another generation.
A flag in the session was rejected: a move or a restart of the first stage loses it, and it reaches none of the other caches.

**Cost.** Four messages have a further field. A cluster that has ever cleared its cache computes each conversation once more after the upgrade.
An answer that outlasts the command computes its whole conversation again after an outage. Its pages stay in memory, unreachable, until others replace them.

**A regression.** A model-run tester found that a request to another node, sent just after the command, could get the former generation, and was then never cached (4 of 40).
The command now waits until each running member has the generation. Its test is `request_to_a_slow_member_is_cached_once_cache_clear_has_returned`.

**A related miss.** One repeated prompt once had no cached tokens after `cache clear`, a change of `--sessions` and a handover (J8). It was not reproduced. A node that learns of the command late
deletes what it has stored meanwhile, which would explain it. At 910bf054, 36 rounds of those commands on four nodes, with the prompt at each point between them and with `sparse` and `recurrent`, had no miss.
`prompt_after_cache_clear_stays_cached_through_a_change_of_sessions_and_a_handover` asserts the promise.

**Test.** `request_that_runs_during_cache_clear_leaves_nothing_in_the_cache` in crates/layerpool/tests/cluster/access/finality.rs, which was an expected failure.
