# Qwen3-Coder's lists came back as strings

Id: KB23. Status: fixed.

Found by the comparison of templates with Transformers, which then skipped the case. `['a', None]` for an array
parameter was returned as one string.

**Cause.** The first Qwen3-Coder template prints earlier calls as Python does, and the model imitates that. Only `True`,
`False` and `None` were understood.

**Fix.** Lists and dictionaries in Python's syntax are converted to JSON before the schema decides on the type. The
comparison no longer skips the case: it parses each template's calls without a grammar too.

**Cost.** None.

**Test.** `list_in_python_syntax_is_a_list` in crates/model/tests/chat/calls.rs, and the case "free output" of
crates/model/tools/compare_templates.py.
