# The tokenizer's memory is outside the plans

Id: KB28, KB49. Status: partly fixed.

**Found by** a model-run measurement of a source's peak memory, and a model's reading of the code.

**How it showed.** A source without layers peaked at 104 MB for a generated `tokenizer.json` of 262,144 tokens. The fixed overhead is 64 MiB.

**Cause.** The whole text of the file was in memory beside its parsed tokens and merges. Afterwards the node held the vocabulary up to five times, encoded or decoded.

**Fix.** The file and the metadata shard are parsed as streams, into compact lists. A source keeps only the encoded shard, and a tokenizer shares its vocabulary's
tables. That peak is now 61 MB, with the API's tokenizer. Tokenizers are charged to the [memory of grammar workers](bug-grammar-memory-unbudgeted.md).

**Stacks.** A stage has at most two background passes, and each touches a part of its 1 MiB. The fixed overhead includes stacks.

**What remains.** No plan reserves memory that grows with the vocabulary, and neither a tokenizer nor the first grammar worker is ever refused. With 150,000 tokens,
those of a last stage take about 35 MB and the schema's heap. That can exceed the overhead if the plan fills a small budget. Reserving it would change the
profile of every real model, and so replace its chains at the upgrade; that was not attempted.

**Cost.** A merge is found through an index, which is one more memory access, and the metadata shard is read twice. Neither was timed. No format changed.

**Tests.** `source_of_a_large_vocabulary_stays_within_the_fixed_overhead` in crates/layerpool/tests/model_sources.rs, and the expected failure
`last_stage_of_a_huge_vocabulary_stays_within_the_fixed_overhead_of_a_full_budget`.
