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

**Rejected.** A grammar that ends a value only where the next argument or `</function>` follows. A model that skips a
required argument or adds an undeclared one would no longer be steered, and its markup would become part of the value.

**Cost.** Under a grammar, a model that omits the delimiter's line feeds has not ended the value. 200 constrained tokens
took about as long as before (1.7 and 1.6 s, one run).

**Test.** `closing_tag_within_a_value_is_part_of_it` in crates/model/tests/chat/calls.rs. The random sampler of
`every_text_that_a_grammar_allows_parses_to_what_was_requested` got the whole delimiters as fragments, without which it
hardly ever ends a value.

**Open.** Under a grammar, a whole delimiter that closes nothing still ends the value. The expected failure is
`constrained_value_can_have_an_unmatched_delimiter`.
