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

**Cost.** For `["string", "integer"]`, the text 5 is now a number.

**Test.** `tagged_argument_has_a_type_of_its_schema` in crates/model/tests/chat/calls.rs.
