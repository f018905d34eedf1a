# Two chains of added models had one epoch

Status: open.

**Found by** a model-run tester, at eeb1596.

**How it showed.** The machine of two added models paused and resumed. Both models then reported the same `system_fingerprint` with different chains, although each chain is a plan of its own.

**Cause, from the code.** The epoch is a constant plus the index of the state, and one step can place several models.
