# A constant in a tagged call bypassed the schema's other keywords

Id: clients-10. Status: fixed.

Found by a model-run test of the clients. A strict GLM call chose `bbb` for `{"enum": ["a", "bbb"], "maxLength": 1}`.
The same test showed joined texts, a closing tag inside JSON and `1e999` as a string, which the fixes of the call parser
had already removed.

**Cause.** The grammar added each string constant without quotes beside llguidance's rule for the schema, and checked
nothing.

**Fix.** A constant is added only if it satisfies `type`, `enum`, `const` and the bounds on its length. Beside any other
restriction it is left to llguidance, which checks it and requires quotes.

**Cost.** A constant beside `pattern` or `format` is written with quotes.

**Test.** `grammar_allows_no_constant_that_another_keyword_excludes` in crates/model/tests/chat/calls.rs.
