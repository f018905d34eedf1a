# A closing tag inside an argument cut its value

Id: F30. Status: partly fixed. Known as J12 and H3. A value that contains a delimiter and a valid successor is still cut there, which [no parser can avoid](#why-the-rest-is-inherent), and the request fails where the output shows it. With `parallel_tool_calls: false`, a tagged call now waits for the next block or the end of the output, so later text reveals a cut there too (`call_that_ends_the_reply_waits_for_the_text_that_shows_its_cut`). That costs the tokens in between. The first sections describe the design before [one syntax tree](../call-syntax.md).

Found by a model-run check of failures that users of other servers have reported. A strict Qwen3-Coder call that wrote
an XML file with `</parameter>` inside a line delivered the file up to that tag.

**Cause.** The grammar and the parser ended a value at the first closing tag, although the delimiter includes line
feeds. These formats have no escapes.

**Fix.** Without a grammar, a closing tag ends a value only if it closes no tag within the value and another argument or
the end of the call follows. Under a grammar, the value continues after a whole delimiter that closes nothing unless the
next character is `<`, or blanks and a successor follow. After a tag that closes an XML element it continues unless the
end of the call or an argument follows; for MiniMax, whose arguments look like such elements, only an argument that the
schema allows next counts. The parser follows the same rules.

**Regression.** A model-run test of this fix found that an unclosed `<parameter name="a">` in a value swallowed the next
argument or lost the call. Under a grammar, the format's next delimiter after a closing tag now always ends the value.
Without one, a value whose tags are still open when the output ends is cut at its first closing tag, unless the open tag
starts a nested call or a declared argument that the call lacks.

**Rejected.** A grammar that ends a value only where the next argument or `</function>` follows. A model that skips a
required argument or adds an undeclared one would no longer be steered, and its markup would become part of the value.

**Cost.** The grammar does not steer the model after a value with an unclosed element, after a closing tag without the
delimiter's line feeds, or if the model writes prose after the delimiter. Without a grammar, a call with an unclosed tag
arrives only when the output ends, and is text if it has an undeclared argument.

**Test.** `closing_tag_within_a_value_is_part_of_it`, `unclosed_tag_within_a_value_is_part_of_it`, the tests
`constrained_value_*` and `markup_of_an_invalid_call_does_not_become_part_of_a_constrained_value` in
crates/model/tests/chat/calls.rs.

## Why the rest is inherent

These templates write a value between tags without escapes, so they map different calls to one text. `{"code": "a</parameter><parameter=path>b"}`, with the format's line feeds, gives the same tokens as
`{"code": "a", "path": "b"}`. The server has only those tokens. Returning the first reading would break every call with two arguments, and so would an error.
The same holds for a value that contains the end of its call: up to that point the text is a complete, ordinary call, and only later text can tell them apart.
Where such text exists, the reply fails. The client therefore gets what the sampled tokens mean in the model's own format, which is also how the model reads them in the next turn.

An escape would need a model that was trained to write it. [The manual](../../docs/api.md#calls) states the limit, and
`value_can_contain_a_delimiter_and_the_next_argument` is the expected failure.

Token ids do not help where the closing tag is one token, since a prompt encodes that text as the same token within a value. Nor can a mask remove the error for an unclosed tag: a model that omits a closing tag writes the same text as one that quotes a head.
The random walks therefore accept that error only if the mask itself shows that the output has opened an argument within a value (`is_ambiguous` in crates/chat/tests/chat/main.rs). Their fragments provoke that in about a quarter of the walks.
They continue until 150 outputs of each format have parsed to exactly their calls.

A schema does not separate the readings either. Where it allows the next head, both are valid. Where it does not, the model has either quoted that head or added an argument, and the second is the common case, which the mask steers. Reading it as part of the value would turn every invented argument into a corrupted string.
The same holds for an undeclared name that occurs twice: keeping one value would hide a cut, and masking the second name would invent another. `check_sampled_texts` accepts that error only if the output does repeat a name.
