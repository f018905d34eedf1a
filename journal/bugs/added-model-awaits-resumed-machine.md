# An added model stayed off its machine for a minute after `resume`

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** The only machine with room for an added model ran `pause`, and `resume` 2 s later. Requests got 503 "its owner paused it" until 60 s after the pause.

**Cause.** A refusal counts as a failure unless gossip explains it, and the node's report to the leader is faster than its gossip. Nothing ended that exclusion early, unlike one of the default model.

**Fix.** A node's failure is dropped once gossip shows that it has freed its memory, or that it has resumed.

**Cost.** After `pause` or `resume`, a machine that had really failed is tried again at once.

**Test.** `model_returns_after_a_pause_whose_report_precedes_its_gossip`.
