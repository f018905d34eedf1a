# A string with a length bound failed in mid-answer

Id: F39, KB6. Status: fixed; for the budget, see [grammar memory](grammar-memory-unbudgeted.md).

**Found by** a model-run test under load, after the journal had recorded it as a limit. A string with `minLength` and `maxLength` ended with
`invalid_schema` after about 1,500 tokens.

**Cause.** Each mask adds about 30 lexer states for the lengths and partial characters that its tokens could reach. llguidance never frees
a state, and 50,000 were allowed.

**Fix.** Those states are only a cache. When a [worker](schema-unbounded-cost.md) reaches its heap limit, a new one replays the text without masks, which
creates only the states that the text itself has passed. Strings of 14,000 characters (SmolLM2) and 25,000 (synthetic) have run, with workers
of at most 75 MB. The replay's own states still grow with the length, so a far longer bounded string can reach the limit.

**Cost.** One token waits for the new worker and its replay.

**Test.** `schemas::long_bounded_string_completes_within_the_memory_limit`.
