# On a full budget, a long valid answer ended with `invalid_schema`

Id: break2-memory 2. Status: fixed, by undoing a part of the [budget of grammar workers](bug-grammar-memory-unbudgeted.md).

**Found by** a model-run test of that change.

**How it showed.** A list of objects with 400 optional properties ended after 7,878 tokens with a final 400, "the schema is too complex to enforce". With 1 GB free it completed.

**Cause.** On a full budget the highest heap limit of a worker was 24 MiB. It also bounds the parser's history, which grows with each token and which a replay does not shrink.

**Fix.** A grammar fails only at 64 MiB, on every node. A worker that runs alone starts within 24 MiB, and its limit doubles each time a replay reaches it.
A retryable error was rejected: the retry would fail at the same token.

**Cost.** On a full budget, one worker of such a schema takes up to 40 MiB more, and so can exceed the fixed overhead. That is a known issue. All other workers are evicted first.
The limit of 64 MiB still includes the history, so a much longer answer of that schema fails on any node.

**Tests.** `only_worker_gets_the_heap_of_its_replay_with_any_budget` in `crates/model/src/grammar/worker_table.rs`, and the expected failure
`only_worker_of_an_expensive_grammar_stays_within_the_fixed_overhead`.
