# On busy cores, a speed measurement delayed the next request by half a minute

Id: s3-clients-5. Status: fixed.

Found by a model-run test of the clients.

**Symptom.** With one busy process for each core, a request of five tokens, 4 s after the start, waited 30 to 33 s. Later ones
took 0.4 s.

**Cause.** The early measurements run on the compute thread. The limit of 6% of a busy core charged their CPU time to the next
step.

**Fix.** A measurement or self-test earns no pause.

**Cost.** Each measurement takes its fraction of a second from the owner without repaying it.

**Tests.** `measurement_delays_no_step`.
