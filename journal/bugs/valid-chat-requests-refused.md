# Four kinds of valid chat request got 400

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G70.

**How it showed.** An enum with a numeric default on gpt-oss; a history that starts with a result on Qwen3.5; `uniqueItems` in a response format without `strict`; half an emoji in a text document.

**Cause.** Only the messages were ever repaired for a template, and the empty question was merged into the result. `strict` defaulted to true. Attachments were decoded before lone surrogates were replaced.

**Fix.** Such a default becomes text, and tools on which a template still fails are described in the system message. A history without a question gets an empty one. `strict` defaults to false in OpenAI's protocols. Attachments use the body's replacement.

**Cost.** A client that omits `strict` is no longer told of an unsupported keyword.

**Tests.** `tool_on_which_the_template_fails_is_accepted` and `history_without_a_question_is_accepted` in crates/chat/tests/chat; `response_schema_is_strict_only_on_request` and `half_of_an_emoji_in_a_text_document_becomes_a_replacement_character` in crates/api/tests/http. `impossible_unsupported_and_huge_schemas_are_refused` now sends `strict`.
