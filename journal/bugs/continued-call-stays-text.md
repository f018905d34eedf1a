# A call that is cut and then continued stays text

Id: none. Status: fixed. The parser and the grammar both [read the final message](../call-syntax.md#continuations) (`output_that_is_cut_anywhere_and_continued_has_the_calls_of_the_whole_one`). The sections below describe the earlier state.

**Found by** a model-run comparison of truncated and continued answers with whole ones, in all three chat protocols.

**How it shows.** `max_tokens` cuts a call, which is [returned as text](unfinished-call-returned.md). The continuation returns the rest as text too, and no call.

**Cause.** The parser does not look for an unfinished call in the final message. The grammar of a strict tool likewise starts as for a new answer. By the code, it therefore
does not constrain the rest of the call, and in Llama's format it forces call syntax on a continuation that starts with `{`.

**Not fixed,** and not attempted. A change of the parser alone would return calls of strict tools that no grammar has checked, and the client's history would have the
call's start twice, as text and in the call. The grammar runs on the last stage, which would need the message's text.

**Workaround.** Remove the unfinished call from the message, and continue with a higher `max_tokens`.

**Test.** `continuation_completes_a_truncated_call` in crates/model/tests/chat/prompts.rs is the expected failure.
