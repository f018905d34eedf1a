# Texts before and after a call were joined without whitespace

Id: a lead. Status: fixed.

Found by a model-run test of the clients. "I check." and "Then I read." around a call became "I check.Then I read." in
`content`.

**Cause.** Whitespace on both sides of a block was dropped as part of the format.

**Fix.** It is kept until more text follows, and then precedes that text, with at most two line feeds. An answer that
ends with a call has no trailing whitespace, as before.

When the items of a `/v1/responses` stream were sent back, the second text became a turn of its own, between the call
and its result. It now joins the first, as in a whole response.

**Cost.** In a stream of `/v1/messages` or `/v1/responses`, the second text block starts with that whitespace.

**Test.** `texts_around_a_call_keep_a_separator` in crates/model/tests/chat/calls.rs.
Also `texts_around_a_call_are_sent_back_as_one_turn` in crates/api/tests/http/chat_format.rs.
