# A restricted string of a tagged call is changed under a grammar

Id: s4-clients 7. Status: partly fixed.

**Found by** a model-run test of the clients, with SmolLM2-135M's weights and a template in Qwen3-Coder's format.

**How it showed.** In a forced call whose string had `minLength: 1`, `C:\new\table.txt` arrived with a line feed and a tab, and `print("hello")` as `hello`.

**Cause.** llguidance applies lengths and patterns to JSON strings only. So any keyword beside `type` made the grammar force quotes and escapes, which the prompt of such a format does not show.

**Fix.** For the grammar and the parser, a string argument loses the keywords that would be the only reason for quotes: `x-` keywords, `example`, `readOnly`, `writeOnly`, a `minLength` of 0, and
one of 1 in a tool that is not strict. That covers zod's `.min(1)` and pydantic's `min_length=1`, also for an optional argument.

**What remains.** Other lengths, `pattern`, `format`, a strict `minLength` of 1, and any of the above behind a `$ref` still force quotes. An unquoted value is a sequence of lexemes, since it may contain closing
tags, and a length or a pattern cannot span lexemes. Ignoring them would return arguments that violate the schema, which the quotes prevent. A grammar for them was not attempted.

**Cost.** In these formats, a tool that is not strict can get an empty string despite `minLength: 1`.

**Tests.** `nonempty_or_annotated_tagged_string_needs_no_quotes` in crates/model/tests/chat/calls.rs. `tagged_string_with_a_maximum_length_needs_no_quotes` is the expected failure.
