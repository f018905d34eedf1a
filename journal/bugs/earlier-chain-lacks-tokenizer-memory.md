# A chain of wire version 8 can serve above its budget

Status: partly fixed: the memory in use is bounded, but the chain still serves without the reservation.

**Found by** a model-run upgrade from 574afca. Known as J28.

**How it shows.** Such a chain lacks the [reservation](tokenizer-memory-unbudgeted.md) of 80 to 110 MB for the tokenizer and a grammar worker. If no new plan fits, it keeps serving, and status names the shortfall.

**Cause.** `MemoryCheck::LayersOnly` accepts it on purpose: a refusal would end the service of a full cluster at its upgrade.

**What was really at risk.** The shortfall is that of a new plan, and not memory in use. The ledger gives workers only what a stage has reserved, so on such a chain they get the overhead alone, and a schema
that needs more fails with a retryable error. Only the tokenizer was unlimited.

**Fix.** A stage applies [the check of a node without layers](tokenizer-of-node-without-layers.md) before it loads. The overhead holds every supported model's tokenizer, so those chains keep serving. With a larger one, the stage
refuses the chain and names the missing size.

**Test.** `full_stage_without_a_reservation_lacks_only_what_exceeds_the_overhead` in crates/layerpool/src/node/tokenizer_memory.rs.
`stage_without_a_reservation_refuses_its_chain_until_the_tokenizer_fits` in crates/layerpool/tests/cluster/model_sources.rs starts a node on such a chain, which 574afca planned.
`chain_without_the_memory_of_its_tokenizer_may_not_serve` in crates/planner/tests/memory.rs is expected to fail.
