# A client that paused for over 75 s got a reset in place of `client_stalled`

Id: serving-3 (a regression of the fix to F54). Status: fixed.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan. An SDK stream whose consumer paused for 85 s raised a connection error, and lost the tokens that its kernel had buffered.

**Cause.** The write timeout reset every connection that accepted nothing for 75 s, in order to bound unsent output.

**Fix.** After 75 s a stream only becomes evictable. It stays charged, and is reset when a request or a connection would otherwise be refused, when its listener
closes, or after 24 hours. Other clients therefore get its share no later than before. A whole response has no error event to wait for, and is still reset at 75 s.

**Cost.** Such a connection keeps its descriptor and one system call a second.

**Tests.** `client_that_resumes_after_the_write_timeout_finds_client_stalled`, `stalled_stream_is_reset_after_a_day` and `stalled_stream_does_not_delay_closing_the_connections`
in `crates/api/tests/http/connections.rs`; `stalled_request_is_evicted_only_when_another_would_be_refused`.
