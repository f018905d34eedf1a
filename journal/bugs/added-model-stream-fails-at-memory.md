# `layerpool memory` failed the stream of an added model

Status: open.

**Found by** a model-run tester, at eeb1596.

**How it showed.** `memory 20MB` on an added model's machine ended its stream with `chain_failed` within 0.1 s, although three idle machines had room, and the command promises to fail no stream.
So did repeating `model add` with another `--sessions`, in one run. `drain`, `pause --handover` and `leave` let the stream finish.

**Cause, from the code.** `occupy_nodes` drops a chain that no longer fits or has other options, instead of draining it.
