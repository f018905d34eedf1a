# The default model answered a request for an added model

Status: open.

**Found by** a model-run tester, at eeb1596.

**How it showed.** A node was off, frozen or cut off while `layerpool model add SOURCE --name small` was confirmed. Afterwards it answered requests for `small` with the
default model and status 200: 18 and 13 times after a restart, 18 times and once after a freeze, and in both runs for a request that had waited through the partition.
No answer was wrong if the node had been present.

**Cause, from the code.** `select_model` resolves the name in the node's own view, and an unknown name selects the default model. Nothing checks that choice against a newer state.
