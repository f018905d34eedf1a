# A bound on a number changed values that had an exponent or a trailing zero

Id: s4-clients 5. Status: partly fixed. [A later fix](json-spelling-masked.md#other-numbers-and-constants) has narrowed the remainder below, and its file has the known issue and the expected failures.

**Found by** a model-run test of the clients. With `minimum: 0`, SmolLM2 copied `1e-05` as `1.0` and `6.02e23` as `6.02`.
With `exclusiveMinimum: 0`, `0.50` became `0.50000000000000001`.

**Cause.** llguidance's regex for a range has no exponent, and no trailing zero at some bounds. The model wrote the mantissa, and `e` was masked.

**Fix.** `grammar/number_spellings.rs` extends each compiled JSON lexeme that accepts fractions. It walks the lexeme's automaton to find the mantissas
that are valid with each exponent up to ±307, so bounds and their combinations stay exact. llguidance exposes a lexeme's
regex only in its description; the tests fail if an upgrade changes that.

**Rejected.** Dropping the bounds of a schema that is not strict would allow invalid values, and would not help strict ones.

**Regression, fixed.** The first fix allowed any mantissa from 1 to 10. With `maximum: 5`, SmolLM2 could write `8.5`, and was forced on to
`8.50000000000000000e-007`. A mantissa must now be in the range, or be the first digit of a number in it. So the same digits are masked as without
exponents, and no `e` is forced. In 30 copied numbers under nine ranges, SmolLM2 started no exponent that the prompt did not have.

**What remains.** A valid number with another mantissa is still changed: `3e-4` with `maximum: 1`, or `1.5e2` with `minimum: 100`. A mask cannot tell
these from the invalid `3` and `1.5`. [Other spellings](json-spelling-masked.md) stay masked too.

A model-run test judged this remainder worse than the regression, since it changes valid values: all nine that it tried, four of them into zeros up to `max_tokens`.
It is kept because c50e309 does the same, whereas a forced exponent is new, and can turn an amount of `5.5` under `minimum: 10` into `5.5e10`.

**Cost.** A number that its own exponent puts out of range is corrected there: `2e3` with `maximum: 5` became `2e-3` instead of `2.0`. A seed can give another text.

**Tests.** `spellings::restricted_number_may_have_an_exponent_and_trailing_zeros`, `spellings::every_allowed_number_is_valid`,
`spellings::prefix_that_only_an_exponent_can_complete_is_masked`.
