# A confirmed `cache clear` left hits on a stalled disk, and kept the items of responses

Status: fixed.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** With one page write stalled, earlier prompts reported 299 of 300 cached tokens 10 s after the command. Without any fault, `item_reference` still resolved an earlier answer.

**Cause.** The store emptied its index only under the lock that the stalled write held, and after the stages' memory. Nothing cleared the items.

**Fix.** The index is emptied first, without that lock, and a write that a clearing overtakes is not indexed. The files are deleted in a task of their own, so a stall delays no later clearing.
The API deletes its items whenever the cache's generation changes.

**Cost.** After `cache clear`, a reference to an earlier item gets `item_not_found`, as after a restart.

**Tests.** `clearing_hides_all_pages_while_a_write_is_stalled` in crates/page-store/tests/store.rs, and `cache_clear_deletes_the_items_of_responses` in crates/layerpool/tests/cluster/access/keys.rs.
