# `drain` waits for long answers while a change of model is pending

Status: open. `drain_moves_long_streams_to_a_standby_during_a_change_of_model` is an expected failure.

**Found by** a model-run tester, at abf0dd45.

**How it shows.** `model set` with another model waits for the memory of a chain with long answers. `drain` on a stage of that chain then returns only when they end, although a standby should take them over after 60 s. No request fails.

**Cause, from the code.** `drain_takeover.rs` moves answers only from a draining chain beside a serving one, and `plan_overdue_takeover` only from a chain of the requested model. A reactivated chain of the served model is neither.

**Not attempted.** The takeover would have to abort the pending change, commit a plan for the served model, and then plan the change again. That risks working answers to shorten a command.
