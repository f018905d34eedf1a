# A constrained stream failed when it was resumed

Id: F38. Status: fixed.

**Found by** a model-run test of the cache. With the pattern `^([A-Za-z]+ ?){600,700}[.]$`, a stream that was preempted after 563 tokens ended
with `invalid_schema`, and the reference completed it.

**Cause.** llguidance refills its lexer fuel only for a mask, so the whole replay ran on the fuel of one step, with cold caches.

**Fix.** The lexer has no fuel limit any more, since the [worker's limits](schema-unbounded-cost.md) replace it. A worker that reaches its heap limit
with cached states is replaced by one that replays the text, so a grammar fails only where a resumed stream would fail too. A replay with one
mask per token would also have been equal to the first run, but takes as long as that, and fills the cache in the same way.

**Cost.** A schema that the fuel refused in milliseconds now takes up to 5 s to be refused, or is served.

**Tests.** `long_text_of_an_ambiguous_grammar_continues_after_a_replay`, `schemas::constrained_stream_equals_the_reference_after_its_workers_are_killed`.
