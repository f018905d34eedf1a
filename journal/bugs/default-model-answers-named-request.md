# The default model answered for a removed name, and for a repeated `model` key

Status: fixed.

**Found by** model-run testers, at aaf55d4e. Known as G20.

**How it showed.** A request was queued for `small` during `model remove small`, and the default model answered it with status 200. So it did for a body with two `model` keys, or with half of a surrogate pair in a top-level key.

**Cause.** A resubmission resolved the name afresh, and an unknown name selects the default model. `read_model_name` used a stricter parser than the protocols, and took its error for an absent name.

**Fix.** A request that has selected an added model gets 404 `model_not_found` if its name is gone. The code is not retryable, because an SDK's retry would get the default model.
A second tester found that the first fix missed the only added model, whose request got a retryable 503: the router now checks the name whenever a request has no chain.
`read_model_name` reads keys as bytes and takes the last `model`, as the protocols do.

**Cost.** None.

**Tests.** `test_queued_request_for_a_removed_model_fails` and `test_name_is_read_as_the_protocol_reads_it` in tests/clients/media/test_model_names.py.
