# The tokenizer's memory is outside the plans

Id: KB28, KB49. Status: fixed by the third attempt, below.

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

**What remained.** No plan reserved memory that grows with the vocabulary, and neither a tokenizer nor the first grammar worker was ever refused. In the
second row, that left about 20 MiB for a schema's heap, and less with more tokens. These options were rejected without an implementation:

| Option | Why not |
| --- | --- |
| Reserving the vocabulary's share on the last stage | A released version's plan may fill 97% of each budget. Any reservation makes such a plan too large, so the upgrade moves weights or refuses the model |
| Refusing a worker that does not fit | Fails schemas that the last release served on such a node |
| Dropping llguidance's slice for strings | Removes one of a worker's four large tries, and each token of a string then walks a whole trie |

**Cost.** A merge is found through an index, which is one more memory access, and the metadata shard is read twice. Neither was timed. During a change of
model, every stage keeps both vocabularies.

**Third attempt: the plan reserves both.** The first rejected option is the only one that removes the cause, and its cost is paid once. The profile has two
further figures, which `compute_stage_memory` adds. The ledger hands that part of each reservation to the workers' table, which no longer exceeds what it is given.

| Figure | Stage | Size |
| --- | --- | --- |
| Tokenizer | Each, since every node serves the API | Four times the metadata shard, an upper bound that `plan` can compute from a header |
| Grammar worker | The last | Its process, its tries and 64 MiB of heap. The fixed overhead holds its stack |

A fixed 67 MiB would not fit the scaled-down models, whose budgets start at 10 MB. Scaling it with the weights was rejected, because small trained models would then lose
heap that earlier releases gave them. So it scales with the vocabulary, up to 32,000 tokens, which trained models reach. A byte-level vocabulary is charged nothing,
and its plans are unchanged. A worker on every stage was rejected as well: a node that lacks the memory to check a request's schema leaves that to the last stage.

**Cost.** A chain that was planned without these figures is undercounted. It serves until its replacement is ready, and indefinitely if none fits.
Both were run on a directory of 574afca with SmolLM2-135M, whose assignment grew from 351 to 434 MB. With 600 MB a second plan served within 9 s. With 380 MB the first
kept serving, schemas included, and status named the shortfall.
A node without layers is in no plan, so it [checks its own budget](tokenizer-of-node-without-layers.md).

**The source's encoded shard** stayed in memory beside the decoded one. As the executable grew, the first test below reached 68.5 MB against its limit of 68.1.
That copy is now in an unnamed file. With jobs and the expert cache, the test reached 70.6 MB, of which about 40 were pages of the executable.
The crates that compute no rows are now optimized for size, which saves 3.5 MB of those pages in a debug build. The effect on a release build's request rate was not measured.

**Tests.** In crates/layerpool/tests/cluster/model_sources.rs: `source_of_a_large_vocabulary_stays_within_the_fixed_overhead`, `last_stage_shares_its_tokenizer_with_the_api`
and the former expected failure `last_stage_of_a_huge_vocabulary_stays_within_the_fixed_overhead_of_a_full_budget`, which now also enforces a schema.
