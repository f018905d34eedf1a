# A short outage ended an added model's streams, and the model followed a failing machine

Status: fixed.

**Found by** model-run testers, at aaf55d4e. Known as G63.

**How it showed.** A freeze of 10 s ended an added model's stream, while the default model's continued. A gap of 6 s excluded the chain's healthy machine for a minute. The model moved to a laptop at each of its seven returns, and lost a stream each time.

**Cause.** The leader acted on one gossip sample, blamed the stage that reported a failed hop, and read no penalty.

**Fix.** Added chains use the default model's observations, verdicts and grace periods. A machine with a penalty gets an added model only if no other has room, and never for speed. An added model's failure excludes a machine only for that model.

**Cost.** After the loss of its machine, a model with a running stream is replaced after 35 s, not at once.

**Tests.** The simulator's `scenarios/added_models.rs`, and `test_stream_outlasts_a_freeze_of_its_machine`.
