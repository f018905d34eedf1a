# A tagged string can violate its length or pattern

Status: partly fixed. `minLength`, a `maxLength` above 4,096 and a pattern that allows `<` are still checked only afterwards.

**Found by** a model-run tester, at aaf55d4e. Known as H16.

**How it showed.** A strict tool failed with `invalid_tool_call`, and a forced tool that is not strict got the value.

**Cause.** Nothing was masked within an unquoted string.

**Fix.** The mask applies `maxLength` up to the first closing tag, so a valid value that contains such a tag is still unchanged.

**Remainder.** A value that is too short can be prevented only by masking within its closing tag. The start of that tag would then stay in the value, which turns an error into a wrong answer.

**Cost.** A string at its limit is ended there, as in JSON.

**Tests.** `unquoted_string_with_an_invalid_length_or_pattern_fails_a_strict_call` in crates/chat/tests/chat/tagged_strings.rs now asserts that mask. `mask_enforces_a_minimum_length_of_an_unquoted_string` is the expected failure.
