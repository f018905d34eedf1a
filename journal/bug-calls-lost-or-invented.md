# Calls were lost in reasoning and prose, and invented from examples

Id: F32, connectors-4. Status: fixed.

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

**Rejected.** Treating all fenced text as text. Models nest fences of one length, which leaves the last one open, and
the real call after it would be lost.

**Cost.** A real call in a closed fence is now text. A call after an open fence or `<think>` arrives only when the
output ends, and an example in a fence that the model never closes is a call. Under a grammar, a draft of a call in
reasoning gets valid arguments too, and in the formats without an end marker it ends the output.

**Test.** `call_that_ends_the_output_also_ends_the_reasoning`, `marker_in_prose_does_not_hide_a_later_call`,
`example_in_markdown_code_is_text`, `call_after_a_delimiter_that_starts_no_code_is_a_call`,
`fences_around_calls_do_not_make_them_examples`, `call_syntax_in_a_json_answer_is_text`, `constrained_call_can_end_the_reasoning` and
`every_constrained_output_with_calls_in_its_reasoning_parses_to_valid_calls` in crates/model/tests/chat/calls.rs.
