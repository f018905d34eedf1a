# Constrained JSON corrupted characters that the model wrote as escapes

Id: s4-clients 1. Status: fixed.

**Found by** a model-run test of the clients. Asked to repeat `{"city": "M\u00fcnchen"}` under any response format, SmolLM2 wrote
`M\u000fchen`. Python's `json.dumps` writes such escapes, Go writes `\u0026` and PHP `\/`.

**Cause.** llguidance allows `\u` for control characters only, and `\/` nowhere. The model could start `\u00`, and was then forced into a control character.

**Fix.** `grammar/escape_decoder.rs` decodes `\/`, `\uXXXX` and surrogate pairs before llguidance sees them, in every JSON string where that would allow
`\u00`. Patterns and lengths thus apply to the characters, and the lexer has no new states. A partial escape is allowed only if a valid
character completes it. An additional property could also repeat a declared name as `\u0061`, with a value of any type; it no longer can.

**First attempt.** llguidance's `json_allow_general_unicode_escapes`, which the decoder replaces, covers neither `\/` nor strings with a pattern, and leaves the repeated name.

**Cost.** A mask within an escape checks each token by itself: 4 ms with SmolLM2's 49,152 tokens, against under 0.1 ms. A seed can give another text.
Strings that allow no control character [still have no escapes](json-spelling-masked.md).

The tester's script still reports 1 of 12: with the schema in its prompt, the model writes `Cities` before the right escapes. Those tokens are its likeliest
without a mask too.

**Tests.** `spellings::string_may_have_any_escape_of_a_valid_character`, `spellings::every_allowed_escape_leads_to_a_valid_string`.
