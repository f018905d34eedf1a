# A schema's 64-bit integers gave a value outside the schema

Id: F35 (schemas). Status: fixed.

**Found by** a model-run test of the clients. `{"enum": [1234567890123456789, …]}` gave 1234567890123456768.

**Cause.** llguidance holds a schema's numbers as `f64`.

**Fix.** A `const` or `enum` with a number that is no exact `f64` below 2^63 is a keyword that cannot be enforced: refused if strict, and otherwise ignored.
A strict bound beyond 2^53 moves inward to the next `f64`, so every generated value is within the original bound. A rule of our own for
the exact digits cannot be attached inside llguidance's `%json`, and would have needed a second schema compiler.

**Cost.** A new 400 for such constants; ids work as strings. Up to 1,536 values next to such a bound are never generated.
The tester's script reads `choices` without checking the status, so it now ends with an error at the 400, which its report names as a right result.

**Tests.** `schemas::keyword_that_cannot_be_enforced_is_refused_only_if_strict`, `schemas::integers_stay_within_bounds_beyond_2_to_the_53`.
