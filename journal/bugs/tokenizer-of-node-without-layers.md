# One tokenizer can exceed the budget of a node that has no stage of its model

Status: open.

**Found by** a model's reading of the code. Known as J27.

**How it shows.** Every node serves the API, so it loads the default model's tokenizer, and at least one [added model's](added-tokenizers-exceed-budget.md), whatever its budget has free.
That takes 6 MB for 152,000 tokens, and about 49 MB for 524,288, which exceeds the overhead of 30 MB.

**Cause.** Only a plan reserves a tokenizer, and only on its stages.

**Failed attempt.** 490128c0 answered 503 while the profile's figure for the tokenizer exceeded the budget plus an allowance. With 32 MiB it refused 262,144 tokens on a budget of 1 MB, which are served today.
With 64 MiB the test below passed, but in CI a node of 100 MB beside SmolVLM answered 503 for good, although it had worked. That figure is only an upper bound; why it was so high there was not traced. The change was undone.

**Not tried.** Mapping its tables from a file would remove the cause.

**Test.** The expected failure `tokenizer_of_a_node_without_layers_stays_within_the_overhead` in crates/layerpool/tests/cluster/model_sources.rs.
