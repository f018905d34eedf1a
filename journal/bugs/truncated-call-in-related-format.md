# A strict GLM call that the token limit cut was returned

Id: break2-chat-6. Status: fixed.

Found by a model-run test of the fixes to tool calls. A GLM-4.5 value held `</arg_value></tool_call>` without the delimiter's
line feed, so the grammar continued the value. When `max_tokens` ended the output, the reply had `finish_reason: tool_calls`
and a call without a required argument.

**Cause.** At the end of the output, the parser tried the related formats on an unfinished block, and GLM-4.7's delimiter
has no line feed.

**Fix.** Under a grammar, a block is parsed only in the template's format, which is the only one that the grammar allows.
The unfinished call is text.

**Cost.** None.

**Test.** `truncated_constrained_call_is_not_parsed_in_a_related_format` in crates/model/tests/chat/calls.rs.
