# Long prompts or embeddings that shared a slow link all got 503

Status: fixed.

**Found by** two model-run testers, at aaf55d4e.

**How it showed.** Six prompts of 30,000 tokens entered at once through a node with 600 kbit/s. All failed after 17 s with `not_serving`, although they need 5 s of the link.
So did five of six embedding requests of 100 strings, after 47 s.

**Cause.** The timeouts of 4.5 and 9 s applied to whole messages, and the first stage sent no heartbeat before it had read one. Each retry began the upload again.

**Fix.** On the connections of requests, of embeddings and of the draft model, a timeout counts only the time in which no byte arrives. The first stage sends heartbeats while it reads, also before an estimate.

**Cost.** The answers to the router's other messages have a new encoding. A path that drops only large packets fails a request's attempt after 9 s, not 4.5 s.

**Tests.** `prompt_whose_upload_outlasts_the_silence_timeout_is_estimated_and_answered` in crates/pipeline/tests/ring/slow_links.rs, and `slow_message_is_read_unless_its_bytes_stop` in
crates/pipeline/src/ring/heartbeat.rs. `vectors_that_outlast_the_silence_timeout_are_received` in crates/pipeline/src/embeddings.rs.
