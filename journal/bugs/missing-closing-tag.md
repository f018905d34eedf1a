# A missing closing tag merged two arguments

Id: a lead. Status: fixed.

Found by a model-run test of the clients. When a Qwen3-Coder call lacked one `</parameter>`, the next argument became
part of the value, and the call was returned as valid. GLM and MiniMax behaved in the same way.

**Cause.** A value ended at the first closing tag, whichever tag that closed.

**Fix.** Tags within a value are matched in pairs. The next argument's closing tag then belongs to that argument, the
value never ends, and the call is returned as text. So is a call that repeats an argument's name.

**Rejected.** Splitting at the next opening tag, which would cut a value that quotes the syntax.

**Cost.** A GLM or MiniMax value with a whole opening tag that it never closes makes the call text, and the rest of the
output with it.

**Test.** `missing_closing_tag_does_not_merge_two_arguments` in crates/model/tests/chat/calls.rs.
