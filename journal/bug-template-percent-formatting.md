# Templates differed from Jinja

Id: KB26. Status: partly fixed.

Found by a model's comparison of minijinja with Jinja. `center`, `wordcount`, `%` on a string and `int` of a non-number
made a template fail. A no-break space in a printed dictionary was not escaped, which was the only silent difference.

**Cause.** minijinja lacks these, or defines them differently.

**Fix.** The three filters now behave as in Jinja, and printed lists and dictionaries escape what Python's `repr` does.
`%` on a string is still an error, which the client gets as a 400. None of 119 published templates needed it in the
comparison with Transformers.

**Rejected.** Rewriting `%` in the template's source. minijinja has no hook for operators, and its parser is available
only through an unstable feature.

**Cost.** None.

**Test.** `filters_behave_as_in_jinja`, and the expected failure `percent_operator_formats_a_string`, in
crates/model/tests/chat/prompts.rs.
