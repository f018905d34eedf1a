# An added model without weights was reported as serving

Status: fixed.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** An added model ran on the machine that had its file. The file was overwritten before the second copy was complete, and the node restarted.
`layerpool model list` then said "serving", and a request got 503 with "this node cannot reach a linked chain", in two of two runs.

**Cause.** Status reported no problem while the model had a chain.

**Fix.** A model whose chain is broken is `loading`, or `waiting` with that cause if no running machine has its weights.

**Cost.** None.

**Test.** `test_status_reports_weights_that_are_missing_after_a_restart` in tests/clients/media/test_embeddings.py.
