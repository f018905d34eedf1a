# A request that waited for its schema check was silent without a bound

Id: break3-core-2 (a regression). Status: fixed.

Found by a model-run test of the fix for batches of schemas.

**Symptom.** Behind 110 requests of its caller with an expensive schema, a stream got no byte for 125 s.

**Cause.** That fix removed the timeout of the queue of checks, in which a response has not begun.

**Fix.** The wait ends with `queue_full` after 100 s, where it was 30 s before that fix. Such a stream still gets no keep-alive
meanwhile.

**Cost.** A batch whose checks take longer is partly refused.

**Tests.** `check_waits_for_the_earlier_check_of_its_caller_for_less_than_two_minutes`, which replaces one that required no
timeout.
