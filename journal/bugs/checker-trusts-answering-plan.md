# The checkers took the model from the plan that answered

Status: fixed. Users were not affected.

**Found by** a model's [second reading](../changed-tests.md) of the campaigns' checker.

**How it showed.** An answer was compared with the reference of its own plan's model, so one of a replaced model, or of the default model for an added one's name, would have passed.

**Fix.** Both checkers record when each command started and succeeded. An answer needs the model of the last command for its name that had succeeded when it was sent, or of a concurrent one.

**Tests.** `answer_needs_the_model_of_the_last_confirmed_command_or_of_a_concurrent_one` in crates/testbed, its counterpart in tests/promises, and the planted defect `former-model`.
