# A tab with unsaved text erased another tab's turn

Id: F22. Status: fixed.

Found by a model-run test of the chat page. With storage nearly full, a tab whose write had failed later erased a turn
that another tab had stored. Opening a second tab also hid upgraded conversations that could not be stored.

**Cause.** After a failed write, `updateConversation` put the tab's cached copy over the stored value. It also announced
failed writes, and other tabs took an announced id that was not stored for a deletion.

**Fix.** A tab remembers the stored value from which its unsaved copy derives, and merges three ways (`merge.js`). Turns
that two tabs added after the same message become versions. Only successful writes are announced, and failed ones are
repeated after a deletion and every 10 s. Converted messages have ids that every tab derives alike, and deleting a
converted conversation also deletes its `localStorage` entry.

**Rejected.** A union of the messages without the base value: it cannot tell which tab changed an answer's state, so it
undoes another tab's Stop or Retry.

**Cost.** None while writes succeed. The stored format is unchanged.

**Tests.** The first two tests of `tests/clients/pages/drafts_and_keys.test.js`.
