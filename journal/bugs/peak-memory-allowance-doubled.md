# The test of a 21 GB model had its allowance doubled

Id: KB41. Status: fixed, with a changed measure.

**Found by** a model's reading of the history. A commit about the tokenizer's speed raised the allowance from 30 MB to 64 MiB.

**What the old assertion shows.** It fails: the creator, with a budget of 20 MB, peaks at 51 MB in three runs. Of those, 28 MB are clean pages of the executable,
13 MB are a speed measurement within the budget, 4 MB last as long as its transfers, and 6 MB are the idle process.

**Failed attempt.** Returning free heap before the measurement changed nothing, and was undone.

**Fix.** The promise of 30 MB is about anonymous memory. The test now applies it to the peak less the executable's pages, and 64 MiB to the whole peak. That is
stricter than before this change, and looser than the first version by those pages.

**Test.** `peak_memory_stays_within_budget_for_a_model_of_21_gigabytes`, which CI ignores for its size.
