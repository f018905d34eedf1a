# Texts of a history were replaced, dropped or fused

Status: fixed.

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

Mistral's templates allow one assistant text in a turn, so the text beside a call at first joined the turn's next text, after the result. It is now inserted into the rendered prompt before its call's marker, where the model wrote it (crates/chat/src/call_texts.rs). Flattening would also keep the order, but would take the model's own format from every call and result.

Another tester suspected that an answer loses its text before `</think>`. It did: Qwen's, GLM's and DeepSeek's templates split every answer there. The markers after a leading block of reasoning are now escaped while the template runs. A history with both cases and a later system message has all its texts in order with each of the 118 templates.

That escape also reached a prefill that closes the prompt's reasoning, which a tester found with two end markers. In a continued message without reasoning, a marker that starts it or ends a line is now left to the template (`continued_message_can_close_the_reasoning_of_the_prompt`).

A later tester found that a record lost its `url` if its file was read, and that a result which is no string had its long numbers rounded. Both are kept (`result_keeps_its_digits_and_the_url_of_a_file_that_is_read`).

That rule brought the loss back for an answer that shows such a block, as a model-run tester found. A marker that ends a line now closes the reasoning only if the prompt or the template keeps the text before it, thinking is not off, and the text has no `<think>` of its own. That text then [stays in the prompt](continued-answer-loses-reasoning.md).

A record also lost the fields within its `source`, a second name, a second data field, and a `context` that is no string. It now keeps every field that was not read, at its position, also in the blocks of its source and beside audio (`document_in_a_result_keeps_the_other_fields_of_its_source`).

**Cost.** In `/v1/messages`, the parts of a cut answer in the middle of a history are now separate turns, since nothing marks them. Every history is rendered twice. Reasoning that a client sends in an answer without its `<think>` stays in the prompt.

**Tests.** histories.rs in crates/chat/tests/chat and in crates/api/tests/http. `final_assistant_messages_are_one_turn_in_anthropics_protocol` and `calls_are_encoded_as_the_template_needs_them_whatever_their_arguments` had asserted the fusion and the `{}`.
