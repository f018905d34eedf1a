# A stop string that names a control token never matched

Id: F33. Status: fixed.

Found by a model-run check of failures that users of other servers have reported. With `stop: "<|im_start|>"` the
request was accepted, and the output ran on past that token.

**Cause.** A control token decodes to no text, and stop strings were matched against the decoded text.

**Fix.** A control token is matched if a stop string contains its text or is a prefix of it of at least two characters.
It still adds nothing to the output. Text that the output parser holds back is released first. As for every stop string,
reasoning and unfinished calls are exempt.

**Rejected.** Matching every control token's text, with which the stop string `end` would match `<|end_header_id|>`.

**Cost.** None.

**Test.** `stop_string_matches_a_control_token` in crates/api/tests/http/chat_format.rs.
