# One syntax tree for the grammar and the parser

Where a tagged value ends was written three times: in Lark, by hand for constrained output, and again for free output.
Schemas were read in three ways too, of which one ignored `$ref`. Each fix had to be repeated, and six known issues
remained, four of them with a changed or lost argument.

## Options

| Option | Outcome |
| --- | --- |
| llguidance's captures | It runs on the last stage, and only for constrained output. Not built |
| A PEG, as llama.cpp has | Ordered choice and backtracking are not llguidance's lexer. Each value would need a guard that only the parser sees, and a cut text could match in another way. Not built |
| A tree that is matched by llguidance's own rule | Chosen |

`crates/chat/src/syntax` has the tree, its Lark writer and its matcher. The matcher follows all paths at once; the lazy
lexeme that ends first wins, or else the longest. Each lexeme keeps its scan position, so a long argument is read once.
Free output has a second tree for the same matcher, built from the same format table. Its value pairs tags without a limit
on depth, which no mask can do, since a mask cannot look ahead. The free text around blocks (reasoning, Markdown) is still
handled by `output_grammar.rs` and `output_parser.rs`, which share only the markers.

`FunctionSchema` expands `$ref`, `allOf`, `anyOf` and `oneOf` into a union of intersections, within 16 steps for each byte
of the schema. The grammar, the choice of an argument's type, the validator and the check for misplaced keys all read it.

## Strings between tags

They never need quotes now. My first plan was to validate every restriction afterwards. That would have made an ordinary
mistake, such as a `date-time` without a zone, an error where the last release corrected it. So the mask still applies what
cannot swallow the closing tag: formats, constants, and anchored patterns that exclude `<`. Lengths and other patterns are
validated, and a strict tool's violation is `invalid_tool_call`.

**Cost.** A string beyond its `maxLength` used to be cut by the mask, and now fails the request. A tool that is not strict
gets it unchecked. The status is 500, on which the SDKs retry. Anthropic's SDK has the stop reason
`schema_enforcement_failed` for this, but a client that predates it would take the reply for a success.

## The end of a value

The earlier grammar masked at the `<` after a closing tag, to steer a model that omits a required argument. That also cut
`a\n</parameter>\n<b/>` silently. Masking later, inside `</function>`, would make the model's second choice part of the value.
Failing every call that omits an argument would break strict tools whose properties are all required and nullable.

Now nothing is masked within a value. The model may write a tag that the schema refuses; the grammar then continues with
the missing argument, or with the end of the call, and the parser discards that tag. No weights of these families were run,
so how well a real model continues after its own `</tool_call>` is unknown.

A value that contains a delimiter and a successor is the same text as two arguments, for any parser. The reply fails where
the text shows the ambiguity: the value leaves a quoted call or a nested tag open, or the end of a call occurs again in the text
after it. It stays undetected if the next head is valid or is steered, if the grammar allows no text after the call, or
if `parallel_tool_calls` is false, which ends the reply at the first call.

**Failed attempt.** I first allowed up to 16 blanks in each argument's head, in place of separate rules after a value. All
unit tests passed. But the first head was then no longer forced text, so a scripted model whose token spans the function's
name and that head lost its way, and 500 strict tools took 1.5 to 1.6 s instead of 0.9 s. Single lazy blanks after each segment need neither.

## Continuations

The parser reads the final message first, and later omits the bytes that the client has. What it still holds back is appended
to the grammar's text, and the worker consumes it before its first mask. Feeding the whole message would refuse prose that
merely names a marker. The client's history then has the call's start twice, so the renderer removes a fragment that the next call repeats.

## Further formats

`ToolFormat` now describes every difference in generated text. Qwen3.5 and GLM-5 use existing rows. [DeepSeek V4](deepseek-v4.md) is
MiniMax's row with a second name end, for `string="false"`. [gpt-oss](gpt-oss.md) got a parser of its own.

## Checks

- 1,800 random walks through the masks of twelve formats, with whole and partial delimiters in the values. Each is parsed whole, by character
  and in random pieces. A reader that knows the calls, and so has no rule for a value's end, must consume the text exactly. Walks that end
  in the error for an unclosed tag are exempt, and may be a third at most.
- A call of each format is cut at every character and continued, with and without a grammar.
- Transformers, with 57 templates of `trl` (Qwen to 3.8, GLM to 5.3, DeepSeek V3, Llama, Mistral, Nemotron, SmolLM): 937 cases, 82 of them calls, and no difference.
- `llama-server` with a scripted model and the templates of Qwen3, Qwen3-Coder, Qwen3.5 and GLM-5, for a call with eight arguments: equal
  arguments. With a tag after an unmatched delimiter it closed the connection in the three tagged formats, and layerpool returned the value.

## Time

Whole requests with a scripted model on one core, alternately, in ms. The new build has the development profile and 574afca the release profile.

| Input | 574afca | Now |
| --- | --- | --- |
| 128 kB argument, tagged, free | 1,024, 652, 679 | 55, 59, 75 |
| The same, strict | 203, 151, 149 | 159, 133, 142 |
| 128 kB argument, JSON, free | 85, 79, 78 | 84, 53, 56 |
| The same, strict | 182, 156, 154 | 144, 127, 157 |
| 500 tools of 8 strings, tagged, free | 66, 40, 42 | 68, 51, 47 |
| The same, strict | 904, 585, 880 | 819, 922, 1,074 |
| 500 tools, JSON, free | 62, 66, 45 | 80, 53, 56 |
| The same, strict | 847, 843, 718 | 911, 684, 785 |

## Two tests that had become weaker

`tagged_string_with_a_maximum_length_needs_no_quotes` has its case of `minLength: 1` with `maxLength: 1000000` again.

`restricted_number_may_have_an_exponent_and_trailing_zeros` once demanded every valid spelling. No mask can do that without a
worse fault. To allow `3e-4` under `maximum: 1`, it must allow the prefix `3`. A model that means 3 is then forced to add an
exponent, and SmolLM2 [did turn 8.5 into 8.5e-7](bugs/bounded-number-changed.md). Masking the `3` changes the spelling before any digit is
committed, and `0.0003` remains. The test now also asserts that each valid number has an allowed spelling and no invalid one has.
