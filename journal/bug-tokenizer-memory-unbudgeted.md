# The tokenizer's memory is outside the budget

Id: KB28, KB49. Status: open.

**Found by** a model-run measurement of a source's peak memory, and a model's reading of the code.

**How it shows.** A source without layers peaks at 62 MB for Qwen's `tokenizer.json` of 152,000 tokens, and at 104 MB for a
generated one of 262,144. The fixed overhead is 64 MiB.

**Cause.** The whole text of the file is in memory beside its parsed tokens and merges. No ledger is charged for that, nor for the
tokenizers of the API and the last stage, nor for the stack of 1 MiB that each background task reserves.

**Why it is open.** No fix was built. A streaming parser would lower the peak; charging the tokenizers would change every plan.

**Test.** `source_of_a_large_vocabulary_stays_within_the_fixed_overhead` in crates/layerpool/tests/model_sources.rs, which is
expected to fail. The resident tokenizers and the stacks have none: no case is known in which they alone exceed the overhead.
