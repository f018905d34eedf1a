# Nine mutants of the prefix cache survived

Id: KB53. Status: fixed.

**Found by** the [mutation tests](../mutation-tests.md), in which no test noticed 9 of 207 changes.

**Cause.** No test had equal branches, more than 1,024 conversations, or a resumed stream whose beginning was still in memory.

**Fix.** Three new tests. The list of survivors had not been kept, so the mutants were rebuilt from its description and applied by hand.

| Mutant | Result |
| --- | --- |
| `>=` for `> best.token_count` | Fails `newest_of_equal_branches_names_the_conversation` |
| `>=` for `shared_length > 0` | Equivalent. A candidate at `start` is visited after its parent, so `best.token_count` is at least `start`, and an empty match fails the second condition |
| `+` and `/` in `MAX_CONVERSATION_COUNT - 1` | Both fail `estimates_find_exactly_the_newest_1024_evicted_conversations` |
| `+` and `/` in `PAGE_LENGTH - 1` | Both fail `resumed_stream_deletes_the_segments_of_each_page_once_that_page_is_confirmed` |
| `%` and `*` in `start / PAGE_LENGTH`; no `!` before `keys.contains` | All three fail that test, and no other |

Five further mutants of the deletion of segments already failed older tests. No defect of the product was found.
