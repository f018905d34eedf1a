# A chain of wire version 8 can serve above its budget

Status: open.

**Found by** a model-run upgrade from 574afca. Known as J28.

**How it shows.** Such a chain lacks the [reservation](tokenizer-memory-unbudgeted.md) of 80 to 110 MB for the tokenizer and a grammar worker. If no new plan fits, it keeps serving, and status names the shortfall.

**Cause.** `MemoryCheck::LayersOnly` accepts it on purpose: a refusal would end the service of a full cluster at its upgrade.

**Why it stays.** The planner has already found no placement within the budgets. So such a chain either exceeds them or stops, and an upgrade is promised to keep serving what its predecessor served.
The chain uses no more than it did under that release.

**Remedy.** Raise `layerpool memory` by the shortfall.

**Test.** The expected failure `chain_without_the_memory_of_its_tokenizer_may_not_serve` in crates/planner/tests/memory.rs covers the check that admits such a chain, and runs no node.
