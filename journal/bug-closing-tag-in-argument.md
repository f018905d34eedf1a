# A closing tag inside an argument cut its value

Id: F30. Status: partly fixed.

Found by a model-run check of failures that users of other servers have reported. A strict Qwen3-Coder call that wrote
an XML file with `</parameter>` inside a line delivered the file up to that tag.

**Cause.** The grammar and the parser ended a value at the first closing tag, although the delimiter includes line
feeds. These formats have no escapes.

**Fix.** Without a grammar, a closing tag ends a value only if it closes no tag within the value and another argument or
the end of the call follows. The grammar ends a value at the whole delimiter, unless that closes an XML element of the
same name, and the parser follows the same rule then. A value that itself has an unmatched delimiter cannot be told from
two arguments, by any parser.

**Regression.** A model-run test of this fix found that an unclosed `<parameter name="a">` in a value swallowed the next
argument or lost the call. Under a grammar, the format's next delimiter after a closing tag now always ends the value.
Without one, a value whose tags are still open when the output ends is cut at its first closing tag, unless the open tag
starts a nested call or a declared argument that the call lacks.

**Rejected.** A grammar that ends a value only where the next argument or `</function>` follows. A model that skips a
required argument or adds an undeclared one would no longer be steered, and its markup would become part of the value.

**Cost.** The grammar does not steer the model after a value with an unclosed element, or after a closing tag without
the delimiter's line feeds. Without a grammar, a call with an unclosed tag arrives only when the output ends, and is
text if it has an undeclared argument. 200 constrained tokens took about as long as before (1.7 and 1.6 s, one run,
before the regression's fix).

**Test.** `closing_tag_within_a_value_is_part_of_it`, `unclosed_tag_within_a_value_is_part_of_it` and
`constrained_value_ends_at_a_closing_tag_without_a_leading_line_feed` in crates/model/tests/chat/calls.rs. The random
sampler of `every_text_that_a_grammar_allows_parses_to_what_was_requested` got the whole delimiters as fragments,
without which it hardly ever ends a value.

**Open.** Under a grammar, a whole delimiter that closes nothing still ends the value. So does an element's closing tag
if the next line starts like an argument, as with unindented `<parameter name=` elements in MiniMax's format. The
expected failures are `constrained_value_can_have_consecutive_unindented_elements` and
`constrained_value_can_have_an_unmatched_delimiter`.
