# The shares of the fixed overhead exceed it together

Status: open.

**Found by** a model's reading of the code. Known as J26. It was not shown on a process.

**Cause.** Connections may use 24 MiB of the overhead, prompts 16 MiB and [grammar workers](grammar-memory-unbudgeted.md) 32 MiB. Nothing prevents all three at once on a full budget, and the promise is 64 MiB.
A running grammar step also keeps its limit when a chain reserves that memory.

**Not tried.** One account for all three, which must also end a running step, and would fail a schema or an image because of other callers' connections. Smaller shares would lower documented limits. Taking the excess
from the spare headroom of large budgets would make a full node refuse photographs that it decodes now.

**Test.** The expected failure `shares_of_the_fixed_overhead_fit_it_together` in crates/api/src/capacity.rs compares the limits, and runs no node.
