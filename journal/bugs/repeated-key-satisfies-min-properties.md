# A key was repeated to satisfy `minProperties`

Id: F41. Status: fixed.

**Found by** a model-run test of the clients. A map with `minProperties: 2` gave `{"a": true, "a": false}`, which has one property.

**Cause.** A context-free grammar cannot require that free keys differ, and llguidance accepts the keyword nevertheless.

**Fix.** A `minProperties` that needs two properties beyond `required` is refused if strict, as the manual says of any keyword that
cannot be enforced. Masking the quote that would close a repeated key was considered. It leaves no token at all where the pattern allows
few keys, as in `^[ab]$` after `"a`, and so would fail in mid-answer.

**Regression, fixed.** A safe schema was refused if another member of an `allOf` required the properties. The distinct names of the
object and of all its members now count, also behind a reference and in a nested `allOf`, which is expanded while there are at most 16 members.

**Cost.** A new 400; with `strict: false` the request is served as before. The tester's script reads `choices` without checking the
status, so it now ends with an error at the 400.

**Test.** `schemas::keyword_that_cannot_be_enforced_is_refused_only_if_strict`, and
`min_properties_counts_the_required_names_of_a_whole_all_of` in crates/model/tests/chat/calls.rs.
