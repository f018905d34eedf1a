# The chat page sent a question without its refused attachment

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G29.

**How it showed.** Enter was pressed while a scanned PDF was being read. The question went out alone, the model invented a summary, and the refusal was erased.

**Cause.** The submission waited for the read, but not for its result. A later batch of files also replaced an earlier batch's refusal.

**Fix.** A refusal during the wait cancels the submission. Refusals accumulate while files are read, outlast a change of conversation, and the list shows each file that is being read.

**Cost.** None.

**Test.** "a question waits for its file, and is not sent if the file is refused" in tests/clients/pages/editor.test.js.
