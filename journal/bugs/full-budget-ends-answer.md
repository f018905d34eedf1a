# On a full budget, a long valid answer ended with `invalid_schema`

Id: break2-memory 2. Status: fixed, by undoing a part of the [budget of grammar workers](grammar-memory-unbudgeted.md).

**Found by** a model-run test of that change.

**How it showed.** A list of objects with 400 optional properties ended after 7,878 tokens with a final 400, "the schema is too complex to enforce". With 1 GB free it ended likewise, after 14,850.

**Cause.** On a full budget the highest heap limit of a worker was 24 MiB, and otherwise 64 MiB. It also bounds the parser's history, which grows with each token and which a replay does not shrink.

**Fix.** A worker's limit doubles each time a replay reaches it. The schema is refused at 64 MiB or 32 KiB for each token of the text, whichever is more, on every node.
A worker that runs alone gets 64 MiB with any budget. If it needs more and the budget lacks it, the answer ends with a retryable 503 that names `--memory`.

**Cost.** On a full budget, one worker of such a schema takes up to 40 MiB more, and so can exceed the fixed overhead. That is a known issue. All other workers are evicted first.
There an answer of that schema still ends after about 15,000 tokens, which the release completed with memory outside its budget.

**Later.** Plans [reserve those 64 MiB](tokenizer-memory-unbudgeted.md) for a trained vocabulary, so nothing exceeds the overhead. On a full budget, a byte-level vocabulary's worker
has at most 29 MiB. A long answer that needs more ends with the retryable 503, and a short one with `invalid_schema`.

**Tests.** `reservation_of_a_trained_vocabulary_gives_the_largest_grammar_the_heap_of_its_replay` and `long_text_gets_a_larger_heap_and_a_shortage_of_memory_is_retryable` in
`crates/grammar/src/worker_table.rs`.
