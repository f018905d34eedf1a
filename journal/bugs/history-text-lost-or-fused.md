# Texts of a history were replaced, dropped or fused

Status: partly fixed. Nothing is lost, but Mistral's templates still get two texts out of order.

**Found by** a model-run tester, at aaf55d4e. Known as G28.

**How it showed.** Records in a result became a notice. The assistant messages "12" and "3" became "123". gpt-oss lost the text beside an earlier call.

**Cause.** A reference counted as binary data. Any two assistant messages counted as the parts of a cut answer. The text became reasoning, which the template drops before an answer, and the check for omitted texts covered only two kinds of message.

**Fix.**

- A record loses only its base64 data, and a URL or a file's id is kept. If its file is read, its other fields precede it (`test_record_with_a_file_keeps_its_other_fields`).
- Assistant messages are joined only if the first is `incomplete`, or if they end the history and are continued.
- gpt-oss gets the text as a message of its own once an answer follows.
- Every text and call is probed. What a template omits is moved, and otherwise the request gets 400.
- Malformed arguments, which became `{}`, are the value of the argument `INVALID_JSON`.

3,540 random histories on the 118 templates of `trl` then showed two more cases, which are fixed: Gemma 4 fused consecutive answers, and Llama 3.1 dropped the calls of a first message.

**Remainder.** Mistral's templates allow one assistant text in a turn, so the text beside a call joins the turn's next text, after the result. In a tool loop they also get the system message in the last user message. Flattening would keep the order, but would take the model's own format from every call and result of the conversation.

**Cost.** In `/v1/messages`, the parts of a cut answer in the middle of a history are now separate turns, since nothing marks them. Every history is rendered twice.

**Tests.** histories.rs in crates/chat/tests/chat and in crates/api/tests/http. `text_beside_a_call_keeps_its_order_in_a_template_that_needs_alternating_roles` is the expected failure. `final_assistant_messages_are_one_turn_in_anthropics_protocol` and `calls_are_encoded_as_the_template_needs_them_whatever_their_arguments` had asserted the fusion and the `{}`.
