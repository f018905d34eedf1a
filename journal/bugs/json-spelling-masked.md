# A schema masks some spellings of valid JSON values

Id: s4-clients 1 and 5 (the remainder). Status: partly fixed. Known as G36, J10 and H9.

**Found by** the model that fixed [escapes](json-escape-corrupted.md) and [exponents](bounded-number-changed.md). The output is valid, and each
value has an allowed spelling. A model that insists on a masked one can end with another value.

- A constant, a declared property name, and a string whose format or pattern allows neither a line feed nor U+007F have no `\/` or `\uXXXX`.
  The escape is masked before its digits, so the model chooses among the valid characters. The decoder recognizes a JSON string by the escapes
  that llguidance accepts; it cannot tell these strings from an unquoted constant or a function name, where an escape would be invalid.
- An integer has no exponent or fraction: `1e3` ends as `1`. Go's and Rust's JSON decoders refuse both for an integer field.
- A number with a bound has an exponent only after a mantissa from 1 to 10: `25e3` ends as `25`. Other mantissas would make
  any digits a valid prefix, so that `maximum: 100` would no longer stop `150` but force `150e-1`. For the same reason the mantissa must be
  in the range, or the first digit of a number in it: `3e-4` is masked with `maximum: 1`. [Allowing it failed](bounded-number-changed.md).
- A number with `multipleOf` or constants has no exponent. An attempt that allowed it made all digits valid prefixes: with `multipleOf: 0.25`,
  SmolLM2 went from `1.5` on to `1.50000000000000015e+0018`. Nor has a range, once the distinct ranges of its grammar have taken 10,000 states;
  with ten times that limit, 1,000 ranges took 45 MB more.
- U+007F must be escaped.

## Numbers of the prompt

**Fix.** In every report the model copied its number. The last 256 numbers with an exponent in the prompt, including its schemas, are now allowed wherever their value is valid.

**Rejected.** Validating bounds after sampling allows every spelling, but makes each value outside a bound an error where the mask now corrects it. A mask that allows every mantissa [turned 8.5 into 8.5e-7](bounded-number-changed.md).

**Cost.** A model that starts an invalid number with the first digits of one in the prompt gets that one.

**Tests.** `number_of_the_prompt_can_be_copied_wherever_its_value_is_valid` in crates/chat/tests/chat/spellings.rs. `large_constant_that_a_float_holds_exactly_is_generated` now also accepts the prompt's `1e+16`.

## Other numbers, and constants

**Fix.** A masked token may follow if it has 75% of the model's probability, and starts an exponent, follows a leading zero, or gives a range a mantissa from 1 to 10 (crates/grammar/src/number_override.rs). The matcher is rolled back to the start of the number and gets a wildcard byte instead. [The whole reply is validated](lenient-schema-keyword-ignored.md), so `3e-4` and `25e3` arrive as written. The parser removes the leading zero of `09`, which had ended as `0`.
A constant or a declared name can have `\uXXXX` and `\/`, since the decoder now follows JSON's punctuation to recognize a string.

**Rejected.** Without the condition on the probability, every model that is unsure could leave its range, and a strict schema would fail where it is now steered.

**Failed attempt.** A margin of 2 over the second logit failed 4 of 100 answers of the synthetic model, which a mask had steered into an exponent.

**Regression, fixed.** At first `09` was an error, on which SmolLM2 ran in seven of a tester's nine requests, and a strict JSON call with it was returned as text (`number_loses_only_its_leading_zeros`).

**Cost.** A model that insists on an invalid value fails where it got another one. SmolLM2, copying `8.5` under `maximum: 5` and `85` under `maximum: 1`, had returned 1.5 and 0.

**Where zero is invalid.** A model-run tester found that SmolLM2's month `09` became 1 under `minimum: 1`, at 91%. Its first token is a lone `0`, which was no override. It is one now (`number_can_have_a_leading_zero_where_zero_is_invalid`). So is a digit after a valid integer: 150 under `maximum: 100` had become 15, and now fails.
A first digit, a sign, a fraction just beyond the bound or an early end on which the model insists is still steered, since a weak model would otherwise fail every constant. So `100.5` under `maximum: 100` becomes `100.0`; `fraction_beyond_a_bound_on_which_a_model_insists_fails_the_reply` is the expected failure.

**Exponents of valid mantissas.** A number that is valid in a range can now take `e` whatever its logit, so `25e3` and `0.5e-2` no longer end as 25 and 0.5. At that letter, each exponent up to 99 is checked against the matcher as a plain decimal, and the mask allows only the valid ones (`valid_number_of_a_range_can_have_any_valid_exponent_whatever_its_logit`).

**Remainder.** Below 75%, a mantissa outside the range, an integer's exponent and a leading zero are still masked. For the first and the last, no fix is possible: under `maximum: 1`, the token `3` starts both the valid `3e-4` and the invalid `3`, and the mask must decide before the next token. Allowing it [turns 8.5 into 8.5e-7](bounded-number-changed.md), and masking it steers `3e-4`.
For the second, a mask could allow `1e3`, but a model that merely samples it would then give Go's and Rust's decoders an integer that they refuse. A constant has no escape after a `<` or a `[`.

**Failed attempt.** The decoder kept its position in a string at those two characters unless the text was free. The constants then had their escapes, but two random walks failed. In a quoted argument of DeepSeek V4, `</\uff5cDSML` was decoded into a closing tag that the mask accepted and the parser did not, so the call became text. It was undone.

**Tests.** `valid_value_can_have_a_spelling_that_the_prompt_lacks` and `invalid_number_is_masked_or_fails_the_reply` in spellings.rs. `valid_spelling_is_allowed_whatever_its_logit`, `number_can_have_a_leading_zero_whatever_its_logit`, `constant_can_have_an_escape_after_an_angle_bracket` and `integer_can_have_an_exponent_whatever_its_logit` are the expected failures.
