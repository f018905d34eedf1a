# Five controls of the chat page did the wrong thing

Id: F86. Status: fixed.

Found by a model-run test of the chat page. Early turns of an upgraded, trimmed conversation could not be asked again. A
wrong link replaced a valid key. A double click on Send stopped the answer. Previous skipped a version. Copy omitted a
question's files, and valid UTF-8 with U+FFFD was refused.

**Cause.** The conversion gave every answer the conversation's `firstSentIndex`. A link's key was stored unchecked. Stop
replaces Send at the same coordinates. An unchanged arrow kept its old handler. Invalid encodings were detected by the
replacement character.

**Fix.** An index beyond an answer's question is reset, also in conversations that were converted earlier. A new key
stays in its tab until a node accepts it, and Retry opens the dialog again. Stop ignores a click within 500 ms of one on
Send. An arrow's `value` names its target. Copy gives the text that the model receives. Files are decoded by a fatal
`TextDecoder`.

**Cost.** Up to three more requests when a link's key differs from the stored one.

**Tests.** The last three tests of `tests/clients/pages/chat.test.js`, and those of a trimmed conversation and of a link
with a wrong key in `tests/clients/pages/drafts_and_keys.test.js`.
