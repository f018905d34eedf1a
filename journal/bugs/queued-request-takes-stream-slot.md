# After a first stage's restart, queued requests took the slots of running streams

Id: break2-core-3. Status: fixed.

**Found by** a model-run test of earlier fixes. Six streams ran and three requests queued. After the restart two of the queued ones ran, and two answers
stopped in mid-text until whole other answers had ended. No timeout applied.

**Cause.** Routers submit their requests again in any order. A returning stream preempted only sessions without output, and a short prompt has its first token
within milliseconds. The same happened to a stream whose router had lost its connection, and a preempted stream could return ahead of a running one.

**Fix.** The first stage tells the router whether a stream holds a reservation, and the router returns that when it submits the stream again. A stream that held one
preempts the sessions that left a queue most recently, with or without output. One that was preempted waits as preempted. A stream whose router had missed its
preemption, and which finds nothing to preempt, also waits as preempted, and no longer blocks the streams behind it.

**Cost.** A queued request can get a few tokens after a restart, and then pause with the reason `preempted`. The request protocol has one more message and field.

**Tests.** In crates/pipeline/src/scheduler/tests/resumption.rs: `queued_requests_keep_no_slot_of_a_running_stream_after_a_restart`,
`preempted_stream_keeps_no_slot_of_a_running_stream_after_a_restart`, `reconnected_stream_preempts_only_the_request_that_took_its_slot` and
`stream_with_an_outdated_reservation_waits_as_preempted`.
