# A disconnect during a long prefill holds the slot for seconds

Id: F91. Status: open.

**Found by** a model-run test of the cache. The next request was admitted 3 to 5 s after the disconnect, where 2 s are promised.

**Cause.** A slot is released when nothing is in flight, and no frame cancels the chunks that are.

**Not attempted yet.** A cancel frame would follow the chunks. Each stage would drop the slot's jobs, wait for one that runs in the background, and forward
the frame; the last stage would send it behind the sampler's completions. Releasing the slot without it would let old chunks overwrite the next session's pages.

**Expected failure.** `cancelled_prefill_frees_its_slot_while_a_later_stage_is_busy`.
