# A first stage that was absent during `cache clear` used its pages once more

Status: fixed for chains of several machines.

**Found by** a model-run tester, once in three runs. With gossip to the woken node delayed, it showed in three of three.

**How it showed.** A first stage was frozen during the command. A request that reached it as it woke had `cached_tokens` from before. The scope was the request's own, so nobody could read another's prompt.

**Cause.** That node still had the former generation, and its scheduler the pages. The later stages had deleted their files, but their memory is managed by the first.

**Fix.** A later stage changes its part of the ring's cache digest at `cache clear`. When the ring links again, the first stage drops its idle pages, and cannot read them back.
A model-run tester then found that the ring often survived a freeze of the command's 3 s (3 of 14). The command now waits 5.5 s for a silent member, which is longer than a link does.

**Limit.** A machine that holds the whole model follows only when it learns of the command, as the manual says of absent machines. The argument of [revocations](partitioned-node-accepts-revoked-key.md) applies.
`partitioned_node_stops_using_a_cleared_cache_within_a_minute` is the expected failure.

**Cost.** After the first broken link that follows the command, conversations are read from disk. The command takes 2.5 s longer if a member has just died.

**Test.** `first_stage_that_has_missed_cache_clear_drops_its_idle_pages_when_the_ring_links_again` in crates/pipeline, and `cache_clear_outlasts_the_ring_of_a_frozen_member` in crates/layerpool.
