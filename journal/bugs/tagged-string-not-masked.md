# A tagged string can violate its length or pattern

Status: partly fixed. No constrained call returns a violation, but some are still errors instead of being steered.

**Found by** a model-run tester, at aaf55d4e. Known as H16.

**How it showed.** A strict tool failed with `invalid_tool_call`, and a forced tool that is not strict got the value.

**Cause.** Nothing was masked within an unquoted string.

**Fix.** The mask applies `maxLength` up to the first closing tag, so a valid value that contains such a tag is still unchanged.

A value that is too short could be prevented only by masking within its closing tag, whose start would then stay in the value. So the model may close an invalid value. The grammar then repeats the argument's head, masks the second value character by character, and the parser discards the first.

**Regression, fixed.** A model-run tester found that `minLength: 1` with `maxLength: 1000`, or the pattern `[A-Z].{20}[0-9]`, exhausted the worker's memory, since the invalid texts are a complement. Only small restrictions now get a second attempt. A limit of 12 characters still let `[\p{L}]{2}.{8}` exhaust it.

That limit of 4 characters also excluded `^https?://`. Literals and an anchored prefix of fixed width add states only linearly, so the limit now counts the other classes and alternations. A `minLength` without a pattern can be 1,024. With SmolLM2 in Qwen3.5's format, four ranges from 100 to 1,000 characters had failed with 500, and were steered.

**Failed attempt.** With `minLength` and `maxLength` both 1,024, 100 tokens took 79 s instead of 2.5 s. Above 64, a range of fewer than 32 lengths therefore gets no second attempt.

**Remainder.** These are checked only afterwards: a `maxLength` above 4,096, a `minLength` above 1,024 or in such a narrow range, a pattern that spells `<`, has over 4 branches or 64 characters, or has over 4 characters beside a length, or stands beside a `maxLength` above 64; also a string beside a type other than null, an undeclared argument, and a value that contains an element or a closing tag of the format.
A closing tag ends a lexeme, and llguidance carries no count from one lexeme to the next.

**Cost.** A string at its limit is ended there, as in JSON. A second value has no `<`. A valid value is written again if its text before a closing tag within it is invalid by itself.

**Tests.** `model_writes_a_string_again_that_is_too_short_or_lacks_its_pattern` and `every_allowed_unquoted_string_has_a_valid_length` in crates/chat/tests/chat/tagged_strings.rs. Also `model_writes_a_string_again_that_lacks_a_long_length_or_a_long_pattern_with_few_branches`. The expected failures are `mask_enforces_the_length_of_a_string_with_a_closing_tag`, `mask_enforces_a_pattern_with_many_branches` and `mask_enforces_a_very_large_length`.
