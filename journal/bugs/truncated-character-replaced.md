# An answer that was cut inside a character ended in U+FFFD

Id: none. Status: fixed.

**Found by** a model-run test of the protocols.

**How it showed.** SmolLM2-135M's answer `東京は晴れ。`, cut by `max_tokens` and continued, had U+FFFD at the cut, and the model then repeated that character. Five of six limits gave a wrong text.

**Cause.** The decoder's pending bytes were converted at every end of the output.

**Fix.** At the token limit they are dropped, so the text is a prefix of the whole answer. Before a stop token they still become U+FFFD. `layerpool reference` runs the same code.

**Cost.** Log-probabilities and usage still include those tokens. A `max_tokens` below one character's token count gives an empty text. Such an answer that an earlier release
recorded fails `reference --check` by that last character. Synthetic models write only ASCII.

**Test.** `character_that_max_tokens_truncates_is_omitted` in crates/api/tests/http/parameters.rs.
