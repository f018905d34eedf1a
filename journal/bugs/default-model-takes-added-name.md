# The default model took an added model's name

Status: partly fixed: within one history. A [merge](recover-discards-commits.md) of two histories that gave one name to both still hides the added model.

**Found by** a model-run tester, at 9a8a042d.

**How it showed.** `up --model` with a model that had the name of an added one succeeded, and so did a simultaneous `model set` and `model add`. Requests for that name then got the default model's weights.

**Cause.** Only the two commands checked the name, each in its own node's view before the commit.

**Fix.** The leader refuses either change against the state to which it applies it. `up --model` fails with that reason.

**Cost.** None.

**Test.** `default_model_and_added_model_never_get_one_name` in the simulator.
