# A tagged argument with a union schema got the wrong type

Id: F36. Status: fixed.

Found by a model-run test of the clients. In the formats of Qwen3-Coder, GLM and MiniMax, a list for `anyOf: [array,
string]` became a string, and 3.10 for `allOf: [string]` became the number 3.1.

**Cause.** These formats write strings without quotes. The parser chose a string whenever one alternative was a string,
and saw no alternative behind `allOf` or beside another keyword.

**Fix.** Both readings of the text, as JSON and as a string, are checked against the schema's types, constants,
references and combinations. JSON wins if both match, unless a client would change its digits. Under a grammar it wins
only if every keyword was checked, so the result is always valid.

Under a grammar, an alternative with a bound such as `minimum` or `minItems` at first lost to a string alternative. Bounds are now checked.

A later model-run tester found five more cases, at 910bf054:

- DeepSeek V4's stated type was dropped for any violation, so `null` became `"null"`, and the string `3.10` outside its `enum` a number. It now yields only to a valid value, and never for `null`. In the other formats, a text that is invalid in both readings stays a string if the schema has that type.
- `STRING`, as Gemini's schemas spell it, was no type.
- Each argument was typed alone, so a top-level `anyOf` or `if` gave it the type of another branch. If the whole call is invalid, the other readings of its first six ambiguous arguments are tried.
- `None` was null for GLM and MiniMax, whose templates write JSON. It is now a string there, where a string is valid.

That fix at first made strings of Python's lists, also after DeepSeek's `string="false"`, and of an invalid array beside an `enum`. Another tester found both, and they are fixed.

A random walk also found that a constant in quotes, which the mask allows, failed a call that the mask had not divided (`constant_can_have_quotes_in_a_call_that_no_mask_has_divided`).

The tests of the five are `the_stated_type_applies_to_null_and_to_a_value_that_is_invalid_in_both_types`, `tagged_argument_has_the_type_that_another_argument_selects` and `none_is_a_string_unless_the_template_writes_null_as_python_does`.

**Cost.** For `["string", "integer"]`, the text 5 is now a number.

**Test.** `tagged_argument_has_a_type_of_its_schema` in crates/model/tests/chat/calls.rs.
