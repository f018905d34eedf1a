# A key was repeated to satisfy `minProperties`

Id: F41. Status: fixed.

**Found by** a model-run test of the clients. A map with `minProperties: 2` gave `{"a": true, "a": false}`, which has one property.

**Cause.** A context-free grammar cannot require that free keys differ, and llguidance accepts the keyword nevertheless.

**Fix.** A `minProperties` that needs two properties beyond `required` is refused if strict, as the manual says of any keyword that
cannot be enforced. Masking the quote that would close a repeated key was considered. It leaves no token at all where the pattern allows
few keys, as in `^[ab]$` after `"a`, and so would fail in mid-answer.

**Cost.** A new 400, also where another branch of an `allOf` requires the properties; with `strict: false` the request is served as before. The tester's script reads `choices` without checking the
status, so it now ends with an error at the 400.

**Test.** `schemas::keyword_that_cannot_be_enforced_is_refused_only_if_strict`.
