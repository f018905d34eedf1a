# The chat page lost drafts

Id: F23. Status: partly fixed. The case of a browser without `pageswap`, below, remains and has no test.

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

**Rejected.** All drafts in IndexedDB: its writes are asynchronous, so closing a tab could lose the last keystrokes.

**Cost.** A draft that one tab discards returns if another open tab typed it and still shows it, and once if that tab
has navigated away. A browser with neither `pageswap` nor a back/forward cache sets no mark. A draft that another tab has sent
stays in the tab that typed it. A draft of several megabytes has no copy, and other tabs see it only after a reload.

**Tests.** The tests of drafts and of the dialog's focus in `tests/clients/pages/drafts_and_keys.test.js`.
