# The PDF reader dropped letters and whole runs

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G30.

**How it showed.** Tightly spaced "Villa" became "Vila". A total that was drawn over a covered one was dropped, and the covered one was read. A second tester found that a text shadow doubled a number.

**Cause.** A run was dropped if its first glyph repeated that of the previous run within 0.15 em. Nothing knew what covered a glyph.

**Fix.** Each glyph replaces one earlier glyph of the same text and size. On one baseline that needs a shift of under half its width, which a doubled letter never has. An opaque rectangle hides the glyphs that it contains.

**Check of all PDF fixes.** On 24 documents with text from TeX Live and LibreOffice, the share of Poppler's words that are kept rose in 14, by up to 43 points, and fell in two, by under one point. In one of those, footnote marks gained a `^`; the other has labels in drawings. Files from pdfTeX, Ghostscript, Chromium, Writer and Calc were read by eye.

**Cost.** Extraction takes up to three times as long: 1.0 s instead of 0.6 s for a manual of 84,000 words, which compares a debug build with a release build.

**Test.** `test_text_is_read_as_chromium_shows_it` and `test_text_is_read_as_it_is_drawn` in tests/clients/media/test_documents.py.
