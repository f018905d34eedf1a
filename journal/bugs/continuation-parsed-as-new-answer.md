# A continuation was parsed without the text before it

Id: none; perhaps s4-protocols 3, whose description is lost. Status: fixed.

**Found by** a model-run comparison of truncated and continued answers with whole ones, in all three chat protocols (the first case), and by reading the code (the others).

**How it showed.**

- An answer was cut inside a Markdown fence. In its continuation, an example of call syntax became a real call and was missing from the text.
- In Llama's format, a continuation that started with such an example in JSON became a call, although only a whole answer can be one.
- After an empty final message, the answer started with SentencePiece's prefix space.
- With a template whose thinking is off by default, unfinished reasoning followed the template's `</think>`, unless the request set a thinking switch.

**Cause.** The parser's initial state did not depend on the content of the final message. Unfinished reasoning overrode an explicit switch, but not the template's default.

**Fix.** The parser starts after the message's answer, with its open fence or code span. The prefix space is kept only after text. Unfinished reasoning always turns thinking on.

**Cost.** In Llama's format, JSON after a prefilled sentence is text, as in a whole answer. A call after a prefilled fence follows the rules for calls in code.
[A truncated call](continued-call-stays-text.md) is not covered.

**Test.** `example_in_a_continued_answer_is_not_a_call`, `continued_answer_can_make_a_call` and `unfinished_reasoning_enables_a_thinking_switch_that_is_off_by_default` in
crates/model/tests/chat/prompts.rs; `sentencepiece_prefix_is_stripped_only_if_the_continued_message_is_empty` in crates/model/src/tests/tokenizer.rs.
