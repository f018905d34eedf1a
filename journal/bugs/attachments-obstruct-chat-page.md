# Attachments hid the question and the Send button, and slowed the answer

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G78.

**How it showed.** Two images pushed a question's text out of its box, and 16 files pushed Send off a phone's screen. A file that was dropped on the edit form went to the composer. With three photographs, a stream of 4 s took 18.6 s to appear.

**Cause.** The images shared the text's maximum height, and the list of files had none. One handler took every drop. Each network read waited for a write of the whole conversation, images included.

**Fix.** Images precede the box, the list scrolls, and each editor takes its own drops. Reads that arrive during a write share the next write.

**Cost.** None.

**Test.** The tests of a drop, of too many images, of a phone and of shared writes in tests/clients/pages/editor.test.js.
