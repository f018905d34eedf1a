# A schema that was not strict was refused

Id: F88. Status: fixed.

**Found by** a model-run test of the clients. A lookahead, as in zod's `hostname`, and the bounds of `int64` or `float` got a 400, although the
manual says that a keyword that cannot be enforced is ignored unless the schema is strict.

**Cause.** llguidance's lenient mode ignores only keywords that it does not know, not values that it cannot compile.

**Fix.** Such patterns, bounds, constants and a `multipleOf` above 100,000 are removed from a schema that is not strict. Strict bounds of that size are
[narrowed](schema-integers-rounded.md), and no longer refused.

**Cost.** None.

**Test.** `schemas::keyword_that_cannot_be_enforced_is_refused_only_if_strict`.
