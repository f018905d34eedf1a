# The chat page retried for ever under "No connection"

Id: F82. Status: fixed.

Found by a model-run test of the chat page. It happened with a key that had a character beyond Latin-1, with a long file
on a slow link, and after a reverse proxy's 413.

**Cause.** `fetch` throws on such a header, a fixed timeout of 10 s covered the upload to `count_tokens`, and a proxy's
HTML failed `response.json()`. Each looked like a network error. The stream's silence timeout of 20 s covered its upload
too.

**Fix.** Characters outside ASCII are replaced in the header, so the node refuses the key and the dialog opens. Timeouts
allow for the body's upload at 40 kbit/s, and a lone question is counted once. A proxy's 413 refuses the message, and
its other 4xx statuses but 408 and 429 fail the answer.

**Cost.** If the only server stops responding during the upload of 2 MB, the retry starts after 7 minutes. Failover to
another machine is as quick as before.

**Tests.** The tests of a proxy's status and of a slow upload in `tests/clients/pages/chat.test.js`, and of a link with
a wrong key in `tests/clients/pages/drafts_and_keys.test.js`.
