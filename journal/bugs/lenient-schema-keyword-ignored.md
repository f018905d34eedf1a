# Output can violate an unsupported keyword of a schema that is not strict

Status: partly fixed. The validator accepts what lies below the 127 levels that serde_json parses, or beyond its step limit, as in an array of 1,000 values from a union of 500 schemas. Any bound on its stack and its time leaves such answers. Failing them would also fail valid ones that the mask has checked, and was not tried. `violation_below_128_levels_fails_the_reply` and `violation_beyond_the_step_limit_fails_the_reply` are the expected failures.

**Found by** a model-run tester, at aaf55d4e. Known as H17.

**How it showed.** With `uniqueItems` and no `strict`, an answer can repeat an item, with status 200.

**Cause.** No grammar of this kind can express `uniqueItems`, `not` or a lookaround.

**Fix.** Refusing such a schema was [a bug](valid-chat-requests-refused.md), since pydantic writes these keywords. So the validator now applies them, and crates/chat/src/reply_validator.rs checks every answer that the model has ended. A violation is `invalid_answer`. Under a `tool_choice` that forces or lists tools, a violation by a tool that is not strict is `invalid_tool_call`, as is a forced call that is malformed.

The validator also requires that only one member of a `oneOf` matches, and applies `unevaluatedItems`, `unevaluatedProperties`, and JavaScript's `\b` and `\<`. A dynamic reference [becomes a static one](optional-property-cannot-follow.md) for each of its scopes, so the mask enforces it, and one without a target gets 400.

The JSON Schema Test Suite, without its formats and remote references, has 3,244 cases for drafts 7, 2019-09 and 2020-12. Among those whose schema compiles, five were judged wrongly. Four had a count such as `minContains: 2.0`, which is fixed. In the fifth, draft 7 ignores the keywords beside a `$ref`, which the mask and the validator both apply.

The cluster's test had accepted either outcome for a schema that is not strict. Once it compared the outcome with the answer's validity, it failed: one number beyond the range of a float, such as `133e318`, made the parser give up, and the whole answer pass (`number_beyond_the_range_of_a_float_does_not_disable_the_validation`).

**Large enums.** Each value cost a step for every constant of its `enum`, so 1,000 values from 500 constants exhausted the steps, and a later violation passed. A comparison with a constant is far cheaper than the check of a schema, so 64 of them are now one step (`long_array_of_values_from_a_large_enum_is_validated`). An `enum` of more than 64 constants now has a hash index, so its size no longer counts. The depth was 64 (`violation_below_64_levels_fails_the_reply`).

**The `jsonschema` crate, tried and not kept.** Version 0.68, without its features for remote and file references, replaced the check of whole answers and calls, in the tests' own process.

| Variant | Ordinary tests of crates/chat that failed, without three slow random ones |
| --- | --- |
| The client's schema as it is | 7 |
| After a rewrite for `nullable`, capitalized types and overlapping `oneOf` members | 3: `\b` beside `é` differs from JavaScript's in two, and a repeated property passes in one |

Both passed the two former expected failures. Two further rewrites would probably pass the rest, but the crate would replace nothing: the grammar's constants and the types of tagged arguments are checked against the normal form, in the node, by the same validator.
It has no bound on its steps or its depth, so it needs the grammar process. The parser asks for a verdict in the middle of a block, on a network thread, and a node that only receives requests may have no memory for that process. It also adds 29 entries to Cargo.lock.

**Regressions, fixed.** A model-run tester found valid replies that failed: `\b` and `\<` in a pattern, `oneOf` below `not`, unique integers beyond 64 bits, and a tagged argument whose type only `patternProperties` states. The first two are now evaluated, the third counts as unknown, and the last has its type (`valid_reply_passes_the_validation`).

At first the overlap also failed a forced call of a tool that is not strict, such as `5` under integer-or-number, which a model-run tester found. Its client has asked for a call and not for that check, so there `oneOf` counts as `anyOf` (`forced_call_can_match_two_members_of_a_one_of_unless_its_tool_is_strict`).

**Cost.** Such a reply is lost, although its client might have accepted it. That includes every answer to a hand-written `oneOf` whose members overlap for all values. A stream has sent its text before the error.

**Tests.** `violation_of_a_keyword_that_no_mask_enforces_fails_the_reply` in crates/chat/tests/chat/constraints.rs, and `answer_that_violates_its_schema_is_an_error` in crates/api/tests/http. Also `answer_that_matches_two_members_of_a_one_of_fails_the_reply` and `dynamic_reference_has_the_target_of_its_outermost_scope`.
