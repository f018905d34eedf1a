# A resumed stream omitted one token, and completed

Id: core-1. Status: fixed.

**Found by** a model-run test of the core under load. The client's node was frozen for 1.5 s while its connection to the first stage was reset. 8 of 44
streams ended with `stop` and one token missing, at the position of the `waiting` comment.

**Cause.** The router recorded a token as delivered and then awaited room for it in the client's channel. After a freeze a burst fills that channel, and
the failure of the connection dropped the waiting future. The resumed request continued after the recorded token.

**Fix.** The router reserves room for the event, and for a withheld `Started`, before it changes any state. No other send in the pipeline follows a change
of state that a later attempt relies on.

**Cost.** None.

**Test.** `only_delivered_tokens_are_recorded_when_a_connection_ends_during_backpressure`.
