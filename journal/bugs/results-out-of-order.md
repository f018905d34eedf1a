# Results of parallel calls were paired by position

Id: F31. Status: fixed.

Found by a model-run check of failures that users of other servers have reported. The histories A=10, B=20 and B=10,
A=20 gave the same prompt.

**Cause.** Most templates write no call ids, so the model pairs calls and results by position, and the node kept the
client's order.

**Fix.** Consecutive results are sorted into the order of their calls, by `tool_call_id`. If a result is missing or
follows another message, the calls are sorted into the order of their results. An id that a client reuses refers to the
latest message that has it.

**Rejected.** A placeholder for a missing result, which would be text that the client did not send.

**Cost.** None. A history that is in order gives the same prompt as before.

**Test.** `results_are_in_the_order_of_their_calls` in crates/model/tests/chat/prompts.rs.
