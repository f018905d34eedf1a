# One tokenizer can exceed the budget of a node that has no stage of its model

Status: partly fixed: the node keeps its budget, but then serves no API for that model.

**Found by** a model's reading of the code. Known as J27.

**How it showed.** Every node serves the API, so it loaded the default model's tokenizer, and at least one [added model's](added-tokenizers-exceed-budget.md), whatever its budget has free.
That takes 6 MB for 152,000 tokens, and about 49 MB for 524,288, which exceeds the overhead of 30 MB.

**Cause.** Only a plan reserves a tokenizer, and only on its stages.

**Failed attempt.** 490128c0 answered 503 while the profile's figure for the tokenizer exceeded the budget plus an allowance. With 32 MiB it refused 262,144 tokens on a budget of 1 MB, which are served today.
With 64 MiB the test below passed, but in CI a node of 100 MB beside SmolVLM answered 503 for good, although it had worked. That figure also includes the image decoder's reservation. The change was undone.

**Fix.** A tokenizer takes about twice its metadata shard, and the overhead holds 22 MB of that, which is enough for 262,144 tokens. A node loads a larger one only while its reservation and the unassigned part
of its budget hold the rest, and frees it otherwise. Requests for that model then get 503, with the missing size. No supported model is affected.

**Rejected.** Passing such requests to another member would need keys, limits and cancellation across two nodes. Mapping the tables from a file would move them into a disk budget that may be as small.

**Cost.** Such a node serves no API for that model until its budget is raised.

**Test.** `tokenizer_of_a_node_without_layers_stays_within_the_overhead` in crates/layerpool/tests/cluster/model_sources.rs. As an expected failure it awaited the tokenizer; it now awaits the refusal, and also raises and lowers the budget.
`node_without_layers_serves_a_huge_tokenizer_within_the_overhead` keeps the former requirement, and is expected to fail.
