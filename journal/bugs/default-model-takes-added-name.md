# The default model took an added model's name

Status: fixed.

**Found by** a model-run tester, at 9a8a042d.

**How it showed.** `up --model` with a model that had the name of an added one succeeded, and so did a simultaneous `model set` and `model add`. Requests for that name then got the default model's weights.
A [merge](recover-discards-commits.md) of two histories did the same. If the discarded history had the addition, the leader refused it for ever, and nothing said so.

**Cause.** Only the two commands checked the name, each in its own node's view before the commit. A merge has two confirmed commands, of which it can refuse neither.

**Fix.** Within one history, the leader refuses either change against the state to which it applies it. A merge keeps both models. While their weights differ, their common name selects neither: its requests get 503, and status has a warning, both with the remedy. Any other name still selects the default model.

**Rejected.** Letting the later command win, or renaming the added model. The clients of the other side would then get other weights with status 200.

**Cost.** Requests for that name fail until `model remove` runs. That includes a cluster to which an earlier release gave both.

**Tests.** `default_model_and_added_model_never_get_one_name` and `merge_keeps_a_default_model_and_an_added_model_of_one_name` in the simulator; `name_that_a_merge_gives_to_two_models_selects_neither`.
