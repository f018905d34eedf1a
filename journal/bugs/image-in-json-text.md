# An image in a result that is JSON text blocked the conversation

Id: a lead of the connectors test. Status: fixed.

Found by a model-run test of connectors. Vercel's `openai.chat()` sends a result's parts as one JSON string, so an image
reached the prompt as base64 and exceeded the context in every later turn.

**Cause.** Only arrays were searched for binary parts.

**Fix.** A string that is an array of up to 4,096 values is parsed. A binary part with at least 256 bytes of base64 is
replaced with the usual notice. Any other string stays as it is.

**Cost.** A tool that returns such a record for the model to copy loses it, as it does in an array.

**Test.** `result_that_is_json_text_loses_only_base64_parts` in crates/api/tests/http/chat_format.rs.
