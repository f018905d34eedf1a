# Calls were lost in reasoning and prose, and invented from examples

Id: F32, connectors-4, break2-chat-1, break2-chat-4. Status: partly fixed. Known as J13. An example in a fence that the model never closes is the same text as a call after a stray fence, and a real call in a closed fence is the same text as an example, so no parser can tell them apart. `example_in_a_fence_that_is_never_closed_is_text` and `real_call_in_a_closed_fence_is_a_call` are the expected failures. [Reasoning is no longer masked](strict-tool-changes-text.md).

Found by a model-run check of failures that users of other servers have reported. A call without a preceding `</think>`
stayed in the reasoning. A start marker named in prose turned the next valid call into text. An example in a code fence
became a real call, and in GLM's format so did the word between two markers in prose.

**Cause.** Reasoning ended only at `</think>`, a malformed block extended to the next end marker, and the parser knew
nothing of Markdown.

**Fix.** A malformed block ends where its syntax does, and the search continues from there. A block in reasoning, a
fence or a code span is a call only if the model ends its output with it; the token limit does not count. A GLM call
without arguments needs a known name. With a response schema, markers inside the JSON are text.

**Regression.** A model-run test of this fix found that a call which text follows was lost after a stray backtick, a
closing fence at the end of a line of code, or `~~~ Plan ~~~`. A block is now an example only if later text closes its
span or fence, or if the token limit ends the output first. Those two lines leave no fence open.
A second test found a call lost after a nested fence of the same length, since any later three backticks counted as closing
the stray fence. A fence with a language now nests, and neither a later block of code nor a later call's argument closes one.

**Under a grammar,** the stop token was masked until `</think>`, so such a call stayed in the reasoning. Now a start
marker and the head of a call, in the template's syntax and with an allowed name, are followed by valid arguments. The
output can end after that block, or the reasoning can continue. A mere mention of the marker forces nothing. A block in
another syntax is not checked, so it is no call, and the model must close its reasoning to end its output.

**Regressions,** found by a third model-run test. In the tagged formats, a draft that the model abandoned inside a string
took `</think>` and the start of the real call as its value, and was returned. `</think>` within an unquoted string now ends
the reasoning in the grammar and in the parser, as it does without a grammar. The same test found examples returned as calls after
`` ```Done. `` and in a nested `` ```xml title="a" ``. Any text after a delimiter that is not clearly prose now opens a fence, and if
nothing closes that fence, it counts as the end of the example. The grammar had also grown, so that about 300 tools fitted in place of
500; equal rules are now shared, and the heads of calls are defined once.

**Rejected.** Treating all fenced text as text. Models nest fences of one length, which leaves the last one open, and
the real call after it would be lost.

**Cost.** A real call in a closed fence is now text. A call after an open fence or `<think>` arrives only when the
output ends, and an example in a fence that the model never closes is a call. Under a grammar, a draft of a call in
reasoning gets valid arguments too, and in the formats without an end marker it ends the output. A call before
`</think>` cannot have that text in an unquoted string. In a JSON string it can, so there the model must complete its draft. A call
between two fences that are never closed is text. So is one between a fence that ends with `` ``` done `` and a later fence without a
language, since that has the form of an example in a nested `` ``` xml ``.

**Test.** `call_that_ends_the_output_also_ends_the_reasoning`, `marker_in_prose_does_not_hide_a_later_call`,
`example_in_markdown_code_is_text`, `call_after_a_delimiter_that_starts_no_code_is_a_call`,
`fences_around_calls_do_not_make_them_examples`, `call_syntax_in_a_json_answer_is_text`, `constrained_call_can_end_the_reasoning`,
`end_of_reasoning_within_a_string_abandons_a_constrained_draft`, `text_after_a_fence_delimiter_does_not_make_an_example_a_call`,
`grammar_with_reasoning_fits_400_tools` and
`every_constrained_output_with_calls_in_its_reasoning_parses_to_valid_calls` in crates/model/tests/chat/calls.rs.

A later model-run test found that several words after a closing fence counted as a language, so that a call before another open
fence stayed text. More than a language and a file name now count only as attributes, with `=` or `{`.
