# A request that waited for its schema check was silent

Id: break3-core-2 (a regression). Status: fixed.

Found by a model-run test of the fix for batches of schemas.

**Symptom.** Behind 110 requests of its caller with an expensive schema, a stream got no byte for 125 s, although its own schema had
already passed a check.

**Cause.** The check ran before the response began, and that fix removed the timeout of its queue. The list of valid grammars was
consulted only after the wait.

**Fix.** A grammar that has passed recently skips the queue. Any other check is now the first part of the response, so a stream sends a
keep-alive every 10 s, and `cancel` or a revoked key ends the wait. A whole response, which cannot send one yet, gets `queue_full` after 100 s.

**Earlier attempt.** That timeout alone bounded the silence of a stream, but left it at 100 s.

**Cost.** If a stream's check ends after more than 10 s, `invalid_schema` or a refusal by the chain is an error event instead of an HTTP status.
Streams have no timeout in this queue, since SDKs do not retry such an event. The limit on open requests bounds the queue.

**Tests.** `schemas::stalled_check_sends_keep_alives_and_delays_no_repeated_schema`, and
`only_a_whole_response_has_a_timeout_behind_the_earlier_check_of_its_caller`, which fails without the timeout.
