# A whole response with log-probabilities took up to 1 GB

Id: F52. Status: fixed.

**Found by** two model-run tests, of recorded histories and of limits.

**How it showed.** One request with `top_logprobs: 20` and no `stream` took 31 kB a token outside the budget.

**Cause.** The response was built as one JSON tree, with a value for each byte of each alternative.

**Fix.** The tree has a placeholder for each array of log-probabilities, and the array is encoded 16 tokens at a time as
the socket takes it. The tokens that are kept, about 220 bytes each, are charged as they arrive. Nothing is reserved for
`max_tokens`, since its default is the whole context and ordinary requests would be refused.

**Cost.** The arrays are encoded twice, first for `Content-Length`. A request whose output exceeds its caller's share of
the memory for open requests ends with `queue_full`: on the smallest budget, after about 70,000 tokens with 20
alternatives in all of that caller's requests together.

**Test.** `whole_response_with_log_probabilities_fits_the_fixed_overhead` in `crates/layerpool/tests/access/occupancy.rs`.
