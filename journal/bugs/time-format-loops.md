# `format: date-time` let a model write fraction digits until the context was full

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** SmolLM2-135M, extracting a local time, wrote `2027-02-08T08:15:00.000000` and further zeros up to `max_tokens`, in 10 of 24 requests.

**Cause.** The format requires an offset, so the closing quote was masked. The model then preferred a digit to the offset each time, and the pattern had no bound.

**Fix.** A fraction of a second has at most 24 digits, and a number in a `duration` at most 20, as other numbers do.

**Regression, fixed.** The first bound was 9 digits. A model-run tester had SmolLM2 copy a time with 12, and the tenth was masked, so it wrote another UTC offset.

**Cost.** A model that loops writes 24 zeros, which parsers with a limit of nanoseconds refuse.

**Test.** `model_cannot_repeat_the_digits_of_a_time_without_end` in crates/chat/tests/chat/spellings.rs.
