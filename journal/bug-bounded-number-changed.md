# A bound on a number changed values that had an exponent or a trailing zero

Id: s4-clients 5. Status: fixed.

**Found by** a model-run test of the clients. With `minimum: 0`, SmolLM2 copied `1e-05` as `1.0` and `6.02e23` as `6.02`.
With `exclusiveMinimum: 0`, `0.50` became `0.50000000000000001`.

**Cause.** llguidance's regex for a range has no exponent, and no trailing zero at some bounds. The model wrote the mantissa, and `e` was masked.

**Fix.** `grammar/number_spellings.rs` extends each compiled JSON lexeme that accepts fractions. It walks the lexeme's automaton to find the mantissas
that are valid with each exponent up to ±307, so bounds and their combinations stay exact. llguidance exposes a lexeme's
regex only in its description; the tests fail if an upgrade changes that.

**Rejected.** Dropping the bounds of a schema that is not strict would allow invalid values, and would not help strict ones.

**Cost.** A model that starts a value beyond the range, such as `8.5` with `maximum: 1`, is now corrected at the exponent instead of at the first
digit (SmolLM2: `8.50000000000000015e-05` instead of `0.5`), since `8.5e-7` starts in the same way. The mantissa ends after 17 decimals. A seed can give another text.
[Other spellings](bug-json-spelling-masked.md) stay masked.

**Tests.** `spellings::restricted_number_may_have_an_exponent_and_trailing_zeros`, `spellings::every_allowed_number_is_valid`.
