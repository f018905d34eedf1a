# A schema of 1 kB took unbounded memory and time

Id: F48, KB48. Status: fixed.

**Found by** model-run tests of the clients and of the API's limits. 26 intersected patterns, or `multipleOf: 2147483648`, took
gigabytes on the client's node and occupied its parser threads. A variant compiled, and then held its slot on the last stage for good.

**Cause.** llguidance's fuel does not cover every loop, and a thread cannot be stopped.

**Fix.** Each grammar runs in a child process of the same executable. Its allocator exits at 64 MiB beyond the token tries, and a watchdog
exits after 5 s of CPU time in one step. The client's node compiles in a queue of its own, two at a time and one for each caller, and kills the
worker within 0.1 s of a disconnect. The last stage does not learn of a disconnect, so there the step runs to its limit.

| Option | Outcome |
| --- | --- |
| A list of forbidden keywords | Four unrelated constructions were known. Rejected |
| `Matcher::into_cancellable` | Does not interrupt the relevance check. Rejected |
| One worker for all sessions | Shares the tries, but one grammar would end the others' states. Rejected |
| `RLIMIT_AS` or `RLIMIT_DATA` | Not enforced on macOS, and dependent on the C library, so a stage and the reference could disagree. Rejected |
| A limit on wall time | A freeze or a busy machine would fail valid schemas. Rejected |

**Regressions that a model-run test found.** Workers first ran at the lowest priority, so a schema waited 20 to 40 s on a busy laptop. A worker now lowers its
priority only once a step has taken 0.2 s. Idle workers that had been killed counted as crashes of the grammar; only new ones count now. A worker that could not
be started, or died while it built its tries, gave `invalid_schema`. It now gives 503: `unavailable` on the client's node, and `chain_failed` from the last stage,
for which a token on the wire has one more flag.

**Cost.** With 150,000 tokens a worker starts in 0.1 s and has 12 MB; idle ones are reused, and exit after 30 s. Each constrained token
takes a round trip through a pipe. `multipleOf: 86400000`, which took 315 MB, is now refused if strict. A schema close to the limit of CPU
time can pass on one machine and fail on a slower one. The workers' memory is [budgeted](grammar-memory-unbudgeted.md).

**A test that changed.** The first memory limit was the node's size at the start plus 30 MB, and failed by chance, since an idle node measures its speed with 90 MB of
a free budget. A second reader found the replacement, the budget of 200 MB, too loose. The node now has a budget of 25 MB and a limit of 50 MB.
Another second reader ran it against the last release, where it fails at that limit within seconds.

**Tests.** `schemas::expensive_schemas_end_with_an_error_and_free_the_only_slot`, `schemas::workers_have_normal_priority_and_end_with_their_node`,
`schemas::worker_that_cannot_start_gives_a_retryable_error`.
