# Grammar workers' memory was outside the budget

Id: KB5, F39 (budget). Status: fixed. Plans now [reserve one worker](tokenizer-memory-unbudgeted.md), the last option below, and a worker that runs alone is limited like any other.
The former expected failure is `only_worker_of_an_expensive_grammar_stays_within_the_fixed_overhead`.

**Found by** the journal of constrained decoding, and again by a model-run test under load.

**Cause.** Each constrained session had a [worker](schema-unbounded-cost.md) of up to 64 MiB of heap beside its token tries, and nothing limited their sum.

**Fix.** The ledger gives what no chain has reserved to a table of all workers of the process, with 32 MiB of the fixed overhead, less the tokenizers.
A worker is charged its heap limit during a step, and its actual heap between steps. Tries and stack are estimates from the sizes of the vocabulary and the
grammar. A step gets half of what is free, and more if a replay needs it. A session that lacks memory waits in order of arrival and evicts a worker that has had
its session for a second. The evicted session replays its text, as after any interruption, so the output is the same. A chain's reservation evicts at once.

| Option | Outcome |
| --- | --- |
| A worker for each slot in every plan | 500 MB for six slots, mostly unused. Rejected |
| Refusing a request whose worker does not fit | Fails ordinary requests on a full node. Rejected |
| At most 24 MiB of heap on a full budget | Tried. It [ended answers](full-budget-ends-answer.md) that had completed before, and was undone |
| Reserving one worker on the last stage | [Moves weights at an upgrade](tokenizer-memory-unbudgeted.md). Rejected |

**Cost.** None while the budget has about 150 MB free. On a full node constrained answers take turns, each with a worker's start and a replay, and an expensive schema can
delay the other constrained answers by its steps. A bounded string of 28,000 characters
completes within 24 MiB, in 39 s where it took 27 s.

**Limits.** The API [shares that overhead](overhead-shares-exceed-total.md).

**Tests.** `schemas::workers_of_concurrent_sessions_stay_within_the_fixed_overhead`, and those in `crates/grammar/src/worker_table.rs`.
