# A request got 503 as `model set` took effect, or waited a minute for a paused machine

Status: fixed.

**Found by** model-run testers, at aaf55d4e. Known as G67.

**How it showed.** A request whose body arrived while the node built the new tokenizer got 503, in 3 of 4 runs. Two seconds after `pause` without a spare, a new request got its 503 after 58 s, where 15 s are documented.

**Cause.** The API waited for the tokenizer before it read the body, and selected the model afterwards without waiting. A new request waited up to 60 s for any broken chain, even one that its owner had paused.

**Fix.** The selection waits. A new request waits only for a broken chain of its own model, and not if a stage is paused.

**Cost.** During a pause of between 15 and 60 s, new requests fail where they had waited.

**Tests.** `request_waits_for_a_tokenizer_that_changes_during_its_upload` in crates/api/tests/http/model_changes.rs, and `test_new_request_does_not_wait_for_a_paused_machine` in tests/clients/media/test_absent_machines.py.
