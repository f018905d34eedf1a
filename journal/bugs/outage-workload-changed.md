# An outage run got longer answers after it had failed

Id: KB42. Status: fixed.

**Found by** a model's review of changed tests: `testbed durability freeze restart` went from `--answer-tokens 60` to 150, with no second reader.

**Cause.** The run injects its fault once every stream has a token, and requires that all are still open afterwards. With 60 tokens, one had ended by then. That check
comes after the one that the stream completed, so the failure was the run's own precondition and no broken promise. The longer answers relaxed no assertion.
But the run then only had faults at the start of an answer, and it is not part of CI.

**Fix.** A test in CI has the original 60 tokens and six streams. It freezes and restarts each stage, at the first token and at the 50th. Every stream must
complete and equal the reference, whether or not the fault reached it. A fault that reached none is repeated.

**Cost.** About a minute of one test, mostly waiting.

**Test.** `short_answers_outlast_an_outage_of_each_stage_at_their_start_and_near_their_end` in crates/layerpool/tests/serving.rs.
If a resumed stream gets at least 16 more tokens, it passes the fault at the first token and fails that at the 50th.
