# The chat page lost drafts

Id: F23 and J6. Status: fixed.

Found by a model-run test of the chat page. Typing in one tab overwrote a closed tab's draft. The key dialog took the
focus during typing, and Enter stored the rest of the message as the key. A draft of over 5 MB could not be stored, and
an older copy returned after it was sent. The draft of a conversation that another tab had deleted could not be opened
again.

**Cause.** `localStorage` had one mutable entry for each conversation, whichever tab wrote it, and no view read entries
with a deleted id. The key dialog was always modal.

**Fix.** Each change writes an immutable record with a new key, and deletes only the record that its editor showed. A
tab stores its draft again if another tab replaces it. Records that exceed `localStorage` go to a second IndexedDB
database. A new chat offers the drafts of deleted conversations. Entries with the former keys are read as records. While
a message is being typed, the key dialog is modeless and leaves the focus alone.

**Regression, fixed.** A second model-run test found that another tab could delete a draft for good: while its tab showed
the dashboard, or by continuing the draft and then clearing it. A tab now keeps a copy of its own draft in
`sessionStorage`, and stores it again at page load if the record is gone. A tab that drops text which it had opened tells
the other tabs, however many changes later. That still lost the draft of a tab that was closed while it showed another page.
A tab now marks its records when it navigates or is frozen, and the tab that discards a marked record stores it again.

**Remainder, fixed.** A browser with neither `pageswap` nor a back/forward cache set no mark, so it now sets one at every
`pagehide`. A draft of several megabytes had no copy: another tab could continue it, reload and clear it. Another tab now deletes
such a record only by sending its text, or once it is released, which closing its tab or a first discarding does. That needs no
mark, so it also holds while `localStorage` is full.

**A lead, confirmed and fixed.** A new chat that was sent while its PDF was read opened itself afterward, over the conversation in
which the user was typing by then. It now opens only if the new chat is still shown. A file that has been read no longer takes the
focus from another text field.

**Rejected.** All drafts in IndexedDB: its writes are asynchronous, so closing a tab could lose the last keystrokes.

**Cost.** A draft that one tab discards returns if another open tab typed it and still shows it, and once if that tab
has navigated away. In a browser without `pageswap`, a closed tab's draft also returns once after it is replaced. A draft that another tab has sent
stays in the tab that typed it. Other tabs see a draft of several megabytes only after a reload, and delete it when it is discarded twice.

**Tests.** The tests of drafts and of the dialog's focus in `tests/clients/pages/drafts_and_keys.test.js`.
