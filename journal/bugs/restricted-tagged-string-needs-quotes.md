# A restricted string of a tagged call is changed under a grammar

Id: s4-clients 7. Status: fixed by [one syntax tree](../call-syntax.md). No string needs quotes. The mask applies formats and patterns that exclude `<`, and the rest is validated afterwards. The tests are in crates/chat/tests/chat/tagged_strings.rs; the sections below describe the earlier design.

**Found by** a model-run test of the clients, with SmolLM2-135M's weights and a template in Qwen3-Coder's format.

**How it showed.** In a forced call whose string had `minLength: 1`, `C:\new\table.txt` arrived with a line feed and a tab, and `print("hello")` as `hello`.

**Cause.** llguidance applies lengths and patterns to JSON strings only. So any keyword beside `type` made the grammar force quotes and escapes, which the prompt of such a format does not show.

**Fix.** For the grammar and the parser, a string argument loses the keywords that would be the only reason for quotes: `x-` keywords, `example`, `readOnly`, `writeOnly`, a `minLength` of 0, and
one of 1 in a tool that is not strict. That covers zod's `.min(1)` and pydantic's `min_length=1`, also for an optional argument.

A string with only a `maxLength` or a `minLength` of 1 is one lazy lexeme without quotes, which enforces its length. It may be nullable, or a reference into `$defs`.
SmolLM2 then returned both values unchanged.

**A regression, fixed.** A model-run test of that lexeme showed that `minLength: 1` masked every value that starts with `</`, such as `</body>`. Only the format's own closing tag is masked there now
(`nonempty_tagged_string_may_start_with_another_closing_tag`).

**Failed attempt.** A lexeme that intersected the length with "contains no closing tag" exceeded the worker's limits after 18 tokens, with `maxLength: 4000` and SmolLM2's vocabulary.

**What remains.** These still force quotes:

- `pattern`, `format` and a `minLength` above 1. The closing tag after a value that does not match yet would count as its text, so the argument would contain markup.
- A `minLength` of 1 with a `maxLength` above 4,096. Unquoted, one of 32,768 exceeded the worker's limits with SmolLM2's vocabulary, so that part of the fix was undone
  (`nonempty_tagged_string_with_a_large_maximum_length_is_quoted`).
- A length in a union with another type than `null`, behind a `$ref` together with an `x-` keyword, or in a tool that has a `$ref` at its top or to anything but its definitions.

**Cost.** In these formats, a tool that is not strict can get an empty string despite `minLength: 1`. An unquoted string with a length ends at its first closing tag, which it could
contain within quotes. With a one-layer model and 49,152 tokens, in a development build, a token of such a string took 1.5 ms instead of 0.5 ms.

**Tests.** In crates/model/tests/chat/calls.rs: `nonempty_or_annotated_tagged_string_needs_no_quotes`, `tagged_string_with_a_maximum_length_needs_no_quotes`, `unquoted_string_length_is_enforced`,
`every_allowed_unquoted_string_has_a_valid_length`. `tagged_string_with_a_pattern_needs_no_quotes` is the expected failure.
