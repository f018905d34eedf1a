# Valid numbers and null could not be written, and February 29 always could

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G35.

**How it showed.** Under `multipleOf: 0.25` and a maximum of 7.5, the value 7.5 became 7.0. `2027-02-29` passed as a `date`. With `nullable: true`, which OpenAI's helper for Zod writes, null became a number.

**Cause.** llguidance's multiples have all decimals of the divisor or none, and its ranges have no trailing zeros. Its date pattern and ours ignored leap years. It does not know `nullable`.

**Fix.** A fractional divisor becomes a union of its least multiples with fewer decimals. The mask and the validator share one pattern for each format, with leap years. `nullable` becomes a union with null.

**Cost.** The year 0 is masked.

**Tests.** `every_valid_multiple_can_be_written`, `february_29_needs_a_leap_year` and `nullable_allows_null_beside_any_keyword` in crates/chat/tests/chat.
