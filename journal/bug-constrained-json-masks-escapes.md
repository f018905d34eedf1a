# Constrained JSON corrupted characters that the model wrote as escapes

Id: s4-clients 1. Status: fixed, except for `\/` and for strings with a `pattern` or a `format`.

**Found by** a model-run test of the clients, with SmolLM2-135M.

**How it showed.** Asked to copy `"M\u00fcnchen"`, as Python's `json.dumps` writes it, the model answered `"M\u000fchen"` under any response format or forced call, with status 200.

**Cause.** By default llguidance allows `\u` only for control characters. The model could start `\u00`, and was then forced to complete one of those.

**Fix.** The option `json_allow_general_unicode_escapes`. A surrogate pair counts as one character of a length, and a lone surrogate stays masked.

**Check.** Of the finder's 12 answers, all have the right escapes now. One, with the schema in its prompt, puts a word before the city.

**What remains.** The option does not apply to a string with a `pattern` or a `format`, and llguidance refuses `/` in its list of allowed escapes. Both are in its
JSON compiler, which would have to be forked. Masking `\u` for such strings is no way out, since the list applies to the whole schema.

**Cost.** A constrained answer can differ from the previous release's for the same seed.

**Tests.** `constrained_string_can_escape_any_character` in crates/model/tests/chat/calls.rs. `constrained_string_can_escape_a_slash` and
`string_with_a_pattern_can_escape_any_character` are the expected failures.
