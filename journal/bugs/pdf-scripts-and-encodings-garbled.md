# Brackets, accents, vertical text and UTF-16LE values of PDFs were garbled

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G41.

**How it showed.** LibreOffice's right-to-left text had reversed brackets. Vertical text had a line for each character, TeX's accents stood before their letters, and a UTF-16LE value had NULs. After a byte-order mark, the file's source became the prompt.

**Cause.** Each was a case that the reader did not have.

**Fix.** The order of a page's bracket pairs decides whether glyphs name their shape or the typed character; without a pair, the producer's name does. Vertical runs point downward. A spacing accent over a letter is composed with it. The header may follow other bytes if the file ends like a PDF.

**Cost.** None.

**Test.** The tests of mirrored glyphs, vertical text, an accent, encodings of values and bytes around a PDF in tests/clients/media/test_documents.py.
