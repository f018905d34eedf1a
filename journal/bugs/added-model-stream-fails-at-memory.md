# `layerpool memory` failed the stream of an added model

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** `memory 20MB` on an added model's machine ended its stream with `chain_failed` within 0.1 s, although three idle machines had room, and the command promises to fail no stream.
So did repeating `model add` with another `--sessions`, in one run. `drain`, `pause --handover` and `leave` let the stream finish.

**Cause, from the code.** `occupy_nodes` drops a chain that no longer fits or has other options, instead of draining it.

**Fix.** Such a chain drains.

**Limit.** On a machine that also runs the default model, a chain that no longer fits still ends at once, because the default model may need its memory.
So does one whose name is removed, or is given to other weights.

**Test.** `test_lower_budget_or_new_options_let_a_stream_finish` in tests/clients/media/test_added_models.py.
