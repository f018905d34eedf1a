# One caller evicted the others' response items and attachments

Status: fixed.

**Found by** a model's reading of the code.

**How it shows.** After one caller has generated 4 MiB through `/v1/responses`, another's follow-up that refers to an item fails with `item_not_found`. Likewise, one caller's documents make the node decode the others' again.

**Cause.** Each of these caches evicted its oldest entry, whoever owned it. A repeated item id was also counted twice, and keys were not counted.

**Fix.** They share one type, which evicts from the caller that holds the most. A caller is a queue key, so further scopes earn no room.

**Cost.** Each item counts 384 bytes more, so fewer small ones fit.

**Tests.** `caller_does_not_evict_the_item_of_one_that_holds_less` and `largest_share_loses_its_least_recently_used_entry` in crates/api.
