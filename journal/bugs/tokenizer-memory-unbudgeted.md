# The tokenizer's memory is outside the plans

Id: KB28, KB49. Status: partly fixed.

**Found by** a model-run measurement of a source's peak memory, and a model's reading of the code.

**How it showed.** A source without layers peaked at 104 MB for a generated `tokenizer.json` of 262,144 tokens. The fixed overhead is 64 MiB.

**Cause.** The whole text of the file was in memory beside its parsed tokens and merges. Afterwards the node held the vocabulary up to five times, encoded or decoded.

**Fix.** The file and the metadata shard are parsed as streams, into compact lists. A source keeps only the encoded shard, and a tokenizer shares its vocabulary's
tables. That peak is now 61 MB, with the API's tokenizer. Tokenizers are charged to the [memory of grammar workers](grammar-memory-unbudgeted.md).

**Stacks.** A stage has at most two background passes, and each touches a part of its 1 MiB. The fixed overhead includes stacks.

**Second attempt: sharing.** The API and each chain still decoded the vocabulary, and the API and each last stage built a tokenizer. They now share one
of each. A worker's tries were also charged 116 bytes a token, where SmolLM3's vocabulary takes 160. Anonymous memory beyond a full budget, one run each:

| Vocabulary, on one node that is also the source | Before | After |
| --- | --- | --- |
| SmolLM3's (128,256 tokens) with random weights, idle | 26 MB | 16 MB |
| The same with its worker, at the peak of a small object | 55 MB | 45 MB |
| The same for a bounded string | 59 MB | 48 MB |
| 524,288 generated tokens, idle | 92 MB | 49 MB |

**What remains.** No plan reserves memory that grows with the vocabulary, and neither a tokenizer nor the first grammar worker is ever refused. In the
second row, that leaves about 20 MiB for a schema's heap, and less with more tokens. These options were rejected without an implementation:

| Option | Why not |
| --- | --- |
| Reserving the vocabulary's share on the last stage | A released version's plan may fill 97% of each budget. Any reservation makes such a plan too large, so the upgrade moves weights or refuses the model |
| Refusing a worker that does not fit | Fails schemas that the last release served on such a node |
| Dropping llguidance's slice for strings | Removes one of a worker's four large tries, and each token of a string then walks a whole trie |

**Cost.** A merge is found through an index, which is one more memory access, and the metadata shard is read twice. Neither was timed. During a change of
model, every stage keeps both vocabularies. The workers' table charges a shared tokenizer once for each user, which is too much. No format changed.

**Tests.** `source_of_a_large_vocabulary_stays_within_the_fixed_overhead` and `last_stage_shares_its_tokenizer_with_the_api` in
crates/layerpool/tests/model_sources.rs, and the expected failure `last_stage_of_a_huge_vocabulary_stays_within_the_fixed_overhead_of_a_full_budget`.
