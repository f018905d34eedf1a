# A schema with the integer -2^63 aborted the node

Id: F47. Status: fixed.

**Found by** a model-run test of the API's limits. A request of 200 bytes with `{"enum": [-9223372036854775808, 0]}` ended the
process with a stack overflow, and broke every other stream of that node.

**Cause.** llguidance negates `i64::MIN` and recurses without end, and it ran in the node's process, where a stack overflow cannot be caught.

**Fix.** Grammars run in a [child process](schema-unbounded-cost.md), so no crash of the library reaches the node. This input
no longer gets that far, since [such constants are refused](schema-integers-rounded.md).

**The same kind, from a lead.** A vocabulary token of 1,500 bytes failed an assertion in the token trie at the first schema. Tokens of
1,024 bytes or more are now left out of the trie, so a grammar spells such text with shorter tokens.

**Tests.** `schemas::expensive_schemas_end_with_an_error_and_free_the_only_slot`, `grammar_applies_to_a_vocabulary_with_a_very_long_token`.
