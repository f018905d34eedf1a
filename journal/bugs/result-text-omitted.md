# Text in a tool's result was replaced by a notice

Id: clients-4, connectors-1, break2-chat-5. Status: fixed.

Found by a model-run test of the clients. A plain-text `document`, a `search_result` beside a text part, and records
such as `{"type": "file", "name": "a.txt"}` reached the model as "omitted, because this model reads only text".

**Cause.** Once one element of an array looked like a content part, every element without a top-level `text` was
omitted.

**Fix.** Only an element that carries an image's or a file's bytes, or a reference to them, is omitted. A plain text
part becomes its text, and anything else JSON.

**Regression, fixed.** A model-run test of the connectors found that an image then reached the prompt as base64, and filled the
context for good, if it had MCP's `mime_type`, LangChain's `base64`, or was inside a `document`. Those spellings and `data:` URLs now
count as binary, also in the `content` of another part.

**Second regression, fixed.** A model-run test of that fix found that any `data` beside a media type was omitted, also CSV text and
a JSON object. With a textual media type, `data` is now omitted only if it is base64 of at least 256 bytes.

**Cost.** Binary data in a shape that no protocol defines now reaches the prompt as JSON.

**Test.** `result_loses_only_binary_content` in crates/api/tests/http/chat_format.rs.
