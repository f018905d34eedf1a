# A strict tool made gpt-oss call a function that it had not chosen

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G23.

**How it showed.** After a commentary message, the question "Shall I delete the drafts?" became the call `delete_drafts({})`.

**Cause.** The grammar listed the sequences of messages that a reply may have, and allowed only a call after commentary.

**Fix.** Unless the format is forced, a reply is free until a header names a constrained function. With a response schema, commentary had forced a call in the same way. It is now allowed, and returned as reasoning.

**Cost.** A reply can now end in its reasoning or call an unknown function, as it can without `strict`.

**Tests.** `valid_reply_is_unchanged_by_a_constraint` and `json_answer_is_not_forced_into_a_call` in crates/chat/tests/chat/constraints.rs. Two rows of `the_grammar_enforces_the_tool_choice_and_the_schemas` asserted the masks that the cost names, and now assert them only for forced formats.
