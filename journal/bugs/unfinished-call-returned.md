# A call that the token limit cut was returned as finished

Id: F29. Status: fixed.

Found by a model-run test of the clients. In GLM's format, `delete_files` came back without its required argument, or as
`delete`, with the finish reason `tool_calls`.

**Cause.** At the end of the output a block was parsed without its end marker. GLM's call has no closing delimiter of
its own, so most of its prefixes are calls. Qwen's models were affected too, since they may write GLM's syntax.

**Fix.** The parser now tells an unfinished block from a malformed one, and a GLM call needs its end marker. An
unfinished block is text as a whole, so a call that is quoted in one of its arguments is not run either.

**Cost.** A GLM call that the model ends without `</tool_call>` is returned as text.

**Test.** `no_prefix_of_a_call_is_a_different_call` and `call_within_the_argument_of_an_unfinished_call_is_text` in
crates/model/tests/chat/calls.rs; `token_limit_creates_no_call` in crates/api/tests/http/chat_format.rs.
