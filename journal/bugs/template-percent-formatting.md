# Templates differed from Jinja

Id: KB26. Status: fixed.

Found by a model's comparison of minijinja with Jinja. `center`, `wordcount`, `%` on a string and `int` of a non-number
made a template fail. A no-break space in a printed dictionary was not escaped, which was the only silent difference.

**Cause.** minijinja lacks these, or defines them differently.

**Fix.** The three filters now behave as in Jinja, and printed lists and dictionaries escape what Python's `repr` does.
minijinja has no hook for operators, so each `%` expression is replaced in the source by a filter, at the offsets that
minijinja's own parser gives. The filter formats a string, and leaves numbers to minijinja.

A model-run test of this fix found that `%r` and `%d` of a fraction failed, and that `%5s` counted bytes. Each such directive and its
argument are now converted to an equivalent that minijinja formats as Python does.

**Cost.** That parser is an unstable feature, so minijinja's version is pinned. A template is parsed once more when it is loaded.

**Test.** `filters_behave_as_in_jinja`, and `percent_operator_formats_a_string`, in
crates/model/tests/chat/prompts.rs.
