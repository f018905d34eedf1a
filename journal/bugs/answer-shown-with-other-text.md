# The chat page showed other text than the answer

Id: F45, J23 and H28. Status: fixed.

Found by a model-run test of the chat page. `299792458.` read `92458.` on a phone. `COUNT(*)`, `C:\temp\*.*`, `>= 18`
and `* * * * *` lost characters. After a failed parse, prose stayed in a code block.

**Cause.** CommonMark takes these for list markers, emphasis, escapes, quotes and rules, and a long marker overflowed
the list's fixed padding. The page appended unparsed text to the last parsed block, and did not repeat a failed request.

**Fix.** `markdown/literal.rs` shows as text: delimiters that are quoted, cross a bracket or adjoin an operator; quotes
that are comparisons or prompts; items without content; schedules; short underlines. Backslashes stay, except before `|`
in a table. Source that no event covers is restored unless it has only syntax characters. A list's padding fits its
longest marker. After a failed parse the whole answer is plain text, and the request is repeated every 3 s.

**Regression, fixed.** A second model-run test found whole items and quotations shown as source: a `*` item with a lone
`*` in its first line, and a quotation with a line that starts with a digit. A schedule now needs five valid fields. A
quotation is formatted, and keeps only the `>` before a number that is not a list marker.

**Wildcards and comments.** `*foo*` is plain text after a command that takes patterns, after an option, and in a path. Elsewhere it is the
same text as emphasis, and `# comment` the same as a title, so no rule can choose. Showing them as plain text was rejected, since models write
emphasis far more often. The page now does both: it formats the text, and shows the single delimiters and the `#` in gray, as text that a selection copies.

**Cost.** Emphasis and first-level titles show faint delimiters. Bold text and lower titles do not. An escape that the model meant as one, such as `\*`,
shows its backslash, and a quote that starts with a digit shows its `>`. Emphasis after a word that is also a command, as in `My cat *loves* fish`, is not italic.

**Tests.** `operators_wildcards_and_markers_without_content_are_unchanged`,
`wildcards_in_commands_and_paths_are_unchanged`,
`items_with_an_operator_and_quotations_with_a_number_are_formatted` and the property tests in
`crates/api/src/markdown/tests.rs`; the tests of a long list number and of a failed parse in
`tests/clients/pages/chat.test.js`. The first two fail if the rules of `literal.rs` are disabled.
`delimiters_that_may_be_text_are_kept` and a page test of the shown text replace the expected failure.
