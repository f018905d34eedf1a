# One tokenizer can exceed the budget of a node that has no stage of its model

Status: partly fixed.

**Found by** a model's reading of the code. Known as J27.

**How it shows.** Every node serves the API, so it loads the default model's tokenizer, and at least one [added model's](added-tokenizers-exceed-budget.md), whatever its budget has free.
That takes 6 MB for 152,000 tokens, and about 49 MB for 524,288, which exceeds the overhead of 30 MB.

**Cause.** Only a plan reserves a tokenizer, and only on its stages.

**Fix.** A node does not load the default model's tokenizer while the profile's figure for it exceeds its budget plus 64 MiB. It answers 503, names the budget that it needs, and loads it once it has that.

**Failed attempt.** An allowance of 32 MiB also refused 262,144 tokens on a budget of 1 MB, which fit and are served today: that figure is an upper bound.

**What remains.** A smaller tokenizer can still exceed the 30 MB, the check ignores what added models take of the budget, and an added model's first tokenizer is never refused. No test shows these. Mapping the tables from a file would remove the cause.

**Cost.** Such a node's API serves no request for that model.

**Test.** The former expected failure `tokenizer_of_a_node_without_layers_stays_within_the_overhead` in crates/layerpool/tests/cluster/model_sources.rs, which now awaits the refusal and then raises the budget.
