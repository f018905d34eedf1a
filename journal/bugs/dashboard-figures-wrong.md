# The dashboard's figures were wrong for added models, drafts and waiting answers

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G76.

**How it showed.** An added model's memory was drawn as free. "Waiting here" stayed 0 while answers were preempted, and a running embedding request was listed as waiting. "Drafts accepted" outlasted its draft model, which the page never named.

**Cause.** Status had no added model's memory for a machine. A request counted as waiting only until its first token. The draft counters covered a week, whatever the model.

**Fix.** Members have `added_model_bytes`. A request counts as waiting again when its stream says so, and an embedding request as running. A change of the model or the draft model resets the counters of predictions.

**Cost.** `waiting_requests` in `/metrics` now includes answers that wait to continue.

**Test.** The test of a machine's row in tests/clients/pages/dashboard.test.js, `predictions_of_a_former_draft_model_do_not_count`, `samples_follow_a_request_and_stay_bounded` and `test_keys_take_turns_at_the_encoder`.
