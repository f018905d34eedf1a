# A request that waited while the context was raised was cut at the former context

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G5.

**How it showed.** Requests with `max_tokens: 600` queued during `model set --context 4k`. All 22 that ran on the new chain ended with `length` after 251 tokens, in 3 of 3 runs.

**Cause.** `max_tokens` is clamped to the context on arrival. Routes were keyed by the model's hash, and a chain answered `ModelChanged` only for a request that exceeded its context.

**Fix.** Routes are keyed by the hash and the context (`ModelKey`), and the first stage compares both with its own state. Any change of the context therefore validates a waiting request again, also for an added model or on a node whose view lags.

**Cost.** Such a request is tokenized twice.

**Test.** `test_queued_request_gets_the_raised_context` in tests/clients/media/test_model_names.py.
