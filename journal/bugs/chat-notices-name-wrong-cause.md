# The chat page's notices named the wrong model, limit or cause

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G77.

**How it showed.** A full context was explained with the limit of the selected model, and the welcome text lagged 10 s behind the selector. Three images got the advice to shorten 14 characters. A GIF named `.png` was refused only after Send, and a large PDF in terms of the request body.

**Cause.** The notices read the selected model instead of the answer's, and counted only text. `File.type` follows from the file's name.

**Fix.** Limits and token counts use the answer's model. The advice counts images. An image is kept unconverted only if its first bytes and its pixel count are acceptable, and an extreme aspect ratio is refused when it is attached. A PDF's refusal gives the largest file size.

**Cost.** None.

**Test.** The last test of tests/clients/pages/model_choice.test.js, and the tests of a PDF's limit and of images in editor.test.js.

**A further case,** found by a model-run tester at 9a8a042d and fixed. A proxy's 413 for one photograph was explained as a full context. A request that is too large to count now names its size. The test of a reverse proxy's status in tests/clients/pages/chat.test.js checks that.
