# Output can violate an unsupported keyword of a schema that is not strict

Status: partly fixed. `oneOf` counts as `anyOf`, and `unevaluatedItems`, `unevaluatedProperties` and dynamic references are not checked.

**Found by** a model-run tester, at aaf55d4e. Known as H17.

**How it showed.** With `uniqueItems` and no `strict`, an answer can repeat an item, with status 200.

**Cause.** No grammar of this kind can express `uniqueItems`, `not` or a lookaround.

**Fix.** Refusing such a schema was [a bug](valid-chat-requests-refused.md), since pydantic writes these keywords. So the validator now applies them, and crates/chat/src/reply_validator.rs checks every answer that the model has ended. A violation is `invalid_answer`. Under a `tool_choice` that forces or lists tools, a violation by a tool that is not strict is `invalid_tool_call`, as is a forced call that is malformed.

**Rejected.** The members of a hand-written `oneOf` often overlap for every value, so checking it would fail every request with such a tool.

**Regressions, fixed.** A model-run tester found valid replies that failed: `\b` and `\<` in a pattern, `oneOf` below `not`, unique integers beyond 64 bits, and a tagged argument whose type only `patternProperties` states. The first three now count as unknown, and the last has its type (`valid_reply_passes_the_validation`).

**Cost.** Such a reply is lost, although its client might have accepted it. A stream has sent its text before the error.

**Tests.** `violation_of_a_keyword_that_no_mask_enforces_fails_the_reply` in crates/chat/tests/chat/constraints.rs, and `answer_that_violates_its_schema_is_an_error` in crates/api/tests/http. `answer_that_matches_two_members_of_a_one_of_fails_the_reply` is the expected failure.
