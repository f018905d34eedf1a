# The chat page's editor lost typed and pasted text

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G17.

**How it showed.** A file was being read while the user left the conversation, returned and typed. After a reload the draft had the file and not the text. A paste from a spreadsheet, which also has a picture of the cells, inserted nothing.

**Cause.** Returning created a second editor for the draft, and the first one stored its own stale copy once its file was read. A submission that waited for a file did the same. A paste kept its text only if the clipboard had RTF.

**Fix.** An editor that is reading or submitting is the only one for its draft, and is shown again on return. That also holds for the form that edits a question. A paste always inserts its text, unless that only names the pasted files. The files are attached too, unless the text is formatted, which marks them as a picture of it.

**Cost.** None.

**Test.** tests/clients/pages/editor.test.js: the two tests that keep text across a change of conversation, and the three pastes. No real spreadsheet program was tried.
