# The accuracy bounds of matrix products were raised

Id: KB46, in part. Status: fixed.

**Found by** a model's review of changed tests: the bound for random inputs went from 1e-3 to 1.5e-3. The second reader found that the same commit had
raised the bound for extreme codes from 1e-5 to 8e-3, and that a later input of that test had no bound at all.

**Cause.** An input block's scale also bounds sums of codes, for AVX2, which makes its step larger. The bounds mixed that rounding with the errors of the product.

**Fix.** The two are checked apart. Each block's scale must equal the rule in the manual, and each code must be within half a step of its input, which
follows from rounding to nearest and is not fitted. Against those rounded inputs, products must be within 1e-6, and within the original 1e-5 for
every input of extreme codes on every instruction set. The looser bounds remain too.

**Cost.** None. No result bit changed.

**Tests.** `products_match_dequantized_weights` and `matrix::extreme_codes_do_not_overflow`. Both fail if the bound of eight codes is 170 instead of 248.
