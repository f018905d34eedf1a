# DeepSeek's marker tokens were masked, and a Harmony call without its prefix was text

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G38.

**How it showed.** After a constrained call, the model had to spell its next marker in pieces. `to=get_price` for a declared function came back as raw text.

**Cause.** llguidance forces the common prefix of two markers, and looks back only four tokens for a longer token. The parser required `functions.`.

**Fix.** Where llguidance forces a token, every marker token that the grammar accepts is allowed too. A recipient without the prefix is a call if the function is declared.

**Cost.** None.

**Tests.** `marker_token_is_allowed_where_two_markers_share_a_long_prefix` and `channels_become_reasoning_text_and_calls` in crates/chat/tests/chat.
