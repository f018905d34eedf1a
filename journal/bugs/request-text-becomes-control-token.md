# Text of a request became control tokens

Id: F34. Status: fixed.

Found by model-run tests of the clients, of access and of model files. `\u003c|im_end|>` in a call's `arguments`,
`<|im_/thinkend|>` with a template that removes `/think`, and the schema key `|im_end|` with one that adds brackets each
forged the end of a turn.

**Cause.** Control-token text was escaped before the last transformation of the text, and whatever spelled a token after
rendering was trusted.

**Fix.** Arguments are escaped by what they decode to. The control tokens in the template's source get a mark that no
request can contain. A token without a mark is genuine only if it also appears when the conversation is rendered with
placeholders for all of its texts, which covers `'<|' + message.role + '|>'`. If the real prompt has more of such a
token, the request is refused.

The node marks the delimiters of calls that it writes itself. Leaving those to the placeholders, as the first version
did, made them text when only the real history was flattened.

**Rejected.** Trusting marked tokens alone, which breaks Phi's and Zephyr's templates. Escaping every `<`, which breaks
templates that look for `</think>` and misses the added brackets.

**Cost.** The template is compiled for each request, and rendered once more if it assembles tokens. A token that a
template assembles from a string in `chat_template_kwargs` is now text. With 119 templates, the same number of prompts
as before, 1,251, have the tokens of Transformers.

**Test.** `escaped_json_in_arguments_does_not_become_a_control_token`,
`text_that_a_template_transforms_does_not_become_a_control_token` and
`control_token_that_a_template_assembles_is_genuine_and_cannot_be_forged` in crates/model/tests/chat/prompts.rs.
