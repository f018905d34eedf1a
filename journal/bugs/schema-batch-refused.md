# On a full budget, a batch of constrained requests got 429

Id: break2-memory 1. Status: fixed.

**Found by** a model-run test of the [budget of grammar workers](grammar-memory-unbudgeted.md).

**How it showed.** One caller sent 30 short requests with one schema to a last stage with 151,936 tokens and a full budget. Nine got `queue_full` after 30 s.

**Cause.** Only one worker fitted. The API's check of each request waited out the time slice of the stage's worker, and the two evicted each other.
A caller has one check at a time, and the queue of checks had a timeout of 30 s.

**Fix.** The API remembers the hashes of the last 256 valid grammars of a model, so a repeated schema needs no check. The queue lost its timeout, like a chain's:
its requests are already charged to the limits on open requests.

**Cost.** Requests behind their caller's expensive schemas wait instead of getting 429. On such a node, requests with different schemas still take over a second each.

**Tests.** `schemas::repeated_schema_starts_no_worker_for_its_check`, and `only_a_whole_response_has_a_timeout_behind_the_earlier_check_of_its_caller` in `crates/api/src/grammar_queue.rs`.

The queue [has a timeout again](schema-queue-is-silent.md), of 100 s.
